package io.lazyrep.system.compatibility;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.ReferencedClassObject;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.lazyrep.core.codec.Codec;
import io.lazyrep.core.codec.Tag;
import io.lazyrep.core.runtime.Protocol;
import io.lazyrep.core.storage.RecordFiles;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes every type that {@link Codec} encodes in the product, one fact on each line. */
final class EncodedTypes {
  private static final Set<String> ENCODERS =
      Set.of(Codec.class.getName(), Protocol.class.getName(), RecordFiles.class.getName());

  private final Set<Class<?>> visited = new HashSet<>();
  private final Set<String> lines = new TreeSet<>();

  private EncodedTypes() {}

  /** It starts at the class literals in each method that passes a class to an encoder. */
  static Set<String> describeAll() {
    EncodedTypes types = new EncodedTypes();
    new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("io.lazyrep")
            .stream()
            .flatMap(type -> type.getCodeUnits().stream())
            .filter(EncodedTypes::callsEncoder)
            .flatMap(method -> method.getReferencedClassObjects().stream())
            .map(ReferencedClassObject::getValue)
            .map(JavaClass::reflect)
            .forEach(types::describeType);
    return types.lines;
  }

  private static boolean callsEncoder(JavaCodeUnit method) {
    return method.getCallsFromSelf().stream()
        .anyMatch(
            call ->
                ENCODERS.contains(call.getTargetOwner().getName())
                    && call.getTarget().getRawParameterTypes().stream()
                        .anyMatch(parameter -> parameter.isEquivalentTo(Class.class)));
  }

  /** Adds the lines of {@code type} and of its parts, and returns its name. */
  private String describeType(Type type) {
    if (type instanceof ParameterizedType generic) {
      return Stream.of(generic.getActualTypeArguments())
          .map(this::describeType)
          .collect(Collectors.joining(", ", describeType(generic.getRawType()) + "<", ">"));
    }
    Class<?> plain = (Class<?>) type;
    String name = plain.getTypeName().replaceFirst(".*\\.", "").replace('$', '.');
    if (!plain.getName().startsWith("io.lazyrep.") || !visited.add(plain)) {
      return name;
    }
    if (plain.isEnum()) {
      Object[] constants = plain.getEnumConstants();
      for (int index = 0; index < constants.length; index++) {
        lines.add(name + " has " + index + ": " + ((Enum<?>) constants[index]).name());
      }
    } else if (plain.isRecord()) {
      lines.add(
          Stream.of(plain.getRecordComponents())
              .map(this::describeComponent)
              .collect(Collectors.joining(", ", name + " = (", ")")));
    } else if (plain.isSealed()) {
      for (Class<?> member : plain.getPermittedSubclasses()) {
        Tag tag = member.getAnnotation(Tag.class);
        lines.add(
            name
                + " has "
                + (tag == null ? "" : "0x%04x: ".formatted(tag.value()))
                + describeType(member));
      }
    }
    return name;
  }

  private String describeComponent(RecordComponent component) {
    boolean isNullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
    return describeType(component.getGenericType())
        + (isNullable ? "? " : " ")
        + component.getName();
  }
}
