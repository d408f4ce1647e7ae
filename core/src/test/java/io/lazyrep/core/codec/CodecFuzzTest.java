package io.lazyrep.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lazyrep.core.admin.ReplicaAdminRequest;
import io.lazyrep.core.admin.ReplicaAdminResponse;
import io.lazyrep.core.backup.ImageRequest;
import io.lazyrep.core.backup.ImageResponse;
import io.lazyrep.core.certification.message.CertifierRequest;
import io.lazyrep.core.certification.message.CertifierResponse;
import io.lazyrep.core.certification.message.StreamRequest;
import io.lazyrep.core.certification.message.StreamResponse;
import io.lazyrep.core.certification.message.WritesetList;
import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.execution.ReplicaResponse;
import io.lazyrep.core.fuzz.Mutator;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class CodecFuzzTest {
  private static final List<Class<?>> MESSAGE_TYPES =
      List.of(
          CertifierRequest.class,
          CertifierResponse.class,
          StreamRequest.class,
          StreamResponse.class,
          ReplicaRequest.class,
          ReplicaResponse.class,
          ReplicaAdminRequest.class,
          ReplicaAdminResponse.class,
          ImageRequest.Call.class,
          ImageResponse.Reply.class,
          WritesetList.class);

  @Property(tries = 20_000)
  void decodesOrRefusesEveryDamagedMessage(@ForAll Random random)
      throws ReflectiveOperationException {
    Class<?> type = MESSAGE_TYPES.get(random.nextInt(MESSAGE_TYPES.size()));
    Codec<Object> codec = Codecs.getCodec(type);
    byte[] encoded = codec.encode(generateValue(type, random));
    assertThat(codec.encode(codec.decode(encoded))).isEqualTo(encoded);

    Throwable failure = catchThrowable(() -> codec.decode(Mutator.mutateBytes(encoded, random)));
    if (failure != null) {
      assertThat(failure)
          .isInstanceOfAny(IllegalArgumentException.class, IndexOutOfBoundsException.class);
    }
  }

  private static Object generateValue(Type type, Random random)
      throws ReflectiveOperationException {
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      Map<Object, Object> map = new LinkedHashMap<>();
      for (int count = random.nextInt(3); count > 0; count--) {
        map.put(
            generateValue(arguments[0], random),
            generateValue(arguments[arguments.length - 1], random));
      }
      return generic.getRawType() == Map.class ? map : List.copyOf(map.values());
    }
    Class<?> plain = (Class<?>) type;
    if (plain.isEnum()) {
      return plain.getEnumConstants()[random.nextInt(plain.getEnumConstants().length)];
    } else if (plain.isSealed()) {
      return generateValue(
          plain.getPermittedSubclasses()[random.nextInt(plain.getPermittedSubclasses().length)],
          random);
    } else if (plain.isRecord()) {
      List<Object> values = new ArrayList<>();
      for (RecordComponent component : plain.getRecordComponents()) {
        values.add(generateValue(component.getGenericType(), random));
      }
      return plain
          .getConstructor(
              Arrays.stream(plain.getRecordComponents())
                  .map(RecordComponent::getType)
                  .toArray(Class<?>[]::new))
          .newInstance(values.toArray());
    }
    return switch (plain.getSimpleName()) {
      case "boolean", "Boolean" -> random.nextBoolean();
      case "int", "Integer" -> random.nextInt();
      case "long", "Long" -> random.nextLong();
      case "double", "Double" -> random.nextDouble();
      case "String" -> "é".repeat(random.nextInt(4)) + random.nextInt(100);
      case "byte[]" -> new byte[random.nextInt(300)];
      case "long[]" -> random.longs(random.nextInt(4)).toArray();
      default -> throw new IllegalArgumentException("no generator for " + type);
    };
  }
}
