package io.lazyrep.core.codec;

import io.netty.buffer.ByteBuf;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Selects the codec of a type, and implements those of values and collections. */
final class Codecs {
  private static final ClassValue<Codec<?>> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected Codec<?> computeValue(Class<?> type) {
          return createCodec(type);
        }
      };

  private record Functions<T>(BiConsumer<ByteBuf, T> writer, Function<ByteBuf, T> reader)
      implements Codec<T> {
    @Override
    public void write(ByteBuf output, T value) {
      writer.accept(output, value);
    }

    @Override
    public T read(ByteBuf input) {
      return reader.apply(input);
    }
  }

  private Codecs() {}

  @SuppressWarnings("unchecked")
  static Codec<Object> getCodec(Type type) {
    if (type instanceof Class<?> plain) {
      return (Codec<Object>) BY_CLASS.get(plain);
    }
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      if (generic.getRawType() == List.class) {
        return (Codec<Object>) createListCodec(getCodec(arguments[0]));
      }
      if (generic.getRawType() == Map.class) {
        return (Codec<Object>) createMapCodec(getCodec(arguments[0]), getCodec(arguments[1]));
      }
    }
    throw new IllegalArgumentException("no codec for " + type);
  }

  private static Codec<?> createCodec(Class<?> type) {
    if (type == boolean.class || type == Boolean.class) {
      return new Functions<Boolean>(ByteBuf::writeBoolean, ByteBuf::readBoolean);
    } else if (type == int.class || type == Integer.class) {
      return new Functions<Integer>(ByteBuf::writeInt, ByteBuf::readInt);
    } else if (type == long.class || type == Long.class) {
      return new Functions<Long>(ByteBuf::writeLong, ByteBuf::readLong);
    } else if (type == double.class || type == Double.class) {
      return new Functions<Double>(ByteBuf::writeDouble, ByteBuf::readDouble);
    } else if (type == byte[].class) {
      return new Functions<>(Codecs::writeBytes, Codecs::readBytes);
    } else if (type == long[].class) {
      return new Functions<>(Codecs::writeLongs, Codecs::readLongs);
    } else if (type == String.class) {
      return new Functions<>(Codecs::writeString, Codecs::readString);
    } else if (type.isEnum()) {
      Object[] constants = type.getEnumConstants();
      List<Object> constantList = Arrays.asList(constants);
      return new Functions<Object>(
          (output, constant) -> output.writeByte(constantList.indexOf(constant)),
          input -> constants[input.readUnsignedByte()]);
    } else if (type.isRecord()) {
      RecordCodec codec = RecordCodec.create(type);
      return type.isAnnotationPresent(Recurring.class) ? new MemoizingCodec(codec) : codec;
    } else if (type.isSealed()) {
      return new SealedCodec(type);
    }
    throw new IllegalArgumentException("no codec for " + type);
  }

  private static Codec<?> createListCodec(Codec<Object> elementCodec) {
    return new Functions<List<Object>>(
        (output, list) -> {
          writeCount(output, list.size());
          for (Object element : list) {
            elementCodec.write(output, element);
          }
        },
        input -> {
          Object[] elements = new Object[readCount(input, 1)];
          for (int index = 0; index < elements.length; index++) {
            elements[index] = elementCodec.read(input);
          }
          return List.of(elements);
        });
  }

  private static Codec<?> createMapCodec(Codec<Object> keyCodec, Codec<Object> valueCodec) {
    return new Functions<Map<Object, Object>>(
        (output, map) -> {
          writeCount(output, map.size());
          if (map.isEmpty()) {
            return;
          }
          for (Map.Entry<Object, Object> entry : map.entrySet()) {
            keyCodec.write(output, entry.getKey());
            valueCodec.write(output, entry.getValue());
          }
        },
        input -> {
          int count = readCount(input, 1);
          if (count == 0) {
            return Map.of();
          }
          // Iteration order is kept, so that replicated decisions stay deterministic.
          Map<Object, Object> map = new LinkedHashMap<>();
          for (int index = 0; index < count; index++) {
            map.put(keyCodec.read(input), valueCodec.read(input));
          }
          return Collections.unmodifiableMap(map);
        });
  }

  private static void writeString(ByteBuf output, String text) {
    if (text.isEmpty()) {
      writeCount(output, 0);
    } else {
      writeBytes(output, text.getBytes(StandardCharsets.UTF_8));
    }
  }

  private static String readString(ByteBuf input) {
    byte[] bytes = readBytes(input);
    return bytes.length == 0 ? "" : new String(bytes, StandardCharsets.UTF_8);
  }

  private static void writeBytes(ByteBuf output, byte[] bytes) {
    writeCount(output, bytes.length);
    output.writeBytes(bytes);
  }

  private static byte[] readBytes(ByteBuf input) {
    byte[] bytes = new byte[readCount(input, 1)];
    input.readBytes(bytes);
    return bytes;
  }

  private static void writeLongs(ByteBuf output, long[] values) {
    writeCount(output, values.length);
    output.ensureWritable(values.length * Long.BYTES);
    for (long value : values) {
      output.writeLong(value);
    }
  }

  private static long[] readLongs(ByteBuf input) {
    long[] values = new long[readCount(input, Long.BYTES)];
    for (int index = 0; index < values.length; index++) {
      values[index] = input.readLong();
    }
    return values;
  }

  /** One byte for counts below 255, and otherwise the byte 255 and four more. */
  private static void writeCount(ByteBuf output, int count) {
    if (count < 0xff) {
      output.writeByte(count);
    } else {
      output.writeByte(0xff).writeInt(count);
    }
  }

  private static int readCount(ByteBuf input, int minimumElementBytes) {
    int count = input.readUnsignedByte();
    if (count == 0xff) {
      count = input.readInt();
    }
    if (count < 0 || count > input.readableBytes() / minimumElementBytes) {
      throw new IllegalArgumentException(
          "count " + count + " exceeds the remaining " + input.readableBytes() + " bytes");
    }
    return count;
  }
}
