package io.lazyrep.core.codec;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import org.jspecify.annotations.Nullable;

/** Encodes a record as its components in order. A nullable one is preceded by a presence flag. */
final class RecordCodec implements Codec<Object> {
  private record Component(MethodHandle accessor, Codec<Object> codec, boolean isNullable) {}

  private final Class<?> type;
  private final Component[] components;
  private final MethodHandle constructor;

  RecordCodec(Class<?> type) {
    this.type = type;
    RecordComponent[] declared = type.getRecordComponents();
    components = new Component[declared.length];
    Class<?>[] parameterTypes = new Class<?>[declared.length];
    try {
      MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
      for (int index = 0; index < declared.length; index++) {
        RecordComponent component = declared[index];
        parameterTypes[index] = component.getType();
        components[index] =
            new Component(
                lookup.unreflect(component.getAccessor()).asType(MethodType.genericMethodType(1)),
                Codecs.getCodec(component.getGenericType()),
                component.getAnnotatedType().isAnnotationPresent(Nullable.class));
      }
      constructor =
          lookup
              .findConstructor(type, MethodType.methodType(void.class, parameterTypes))
              .asType(MethodType.genericMethodType(declared.length))
              .asSpreader(Object[].class, declared.length);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalArgumentException("cannot access " + type, exception);
    }
  }

  @Override
  public void write(ByteBuf output, Object record) {
    for (Component component : components) {
      Object value = invoke(component.accessor(), record);
      if (component.isNullable()) {
        output.writeBoolean(value != null);
      }
      if (value != null) {
        component.codec().write(output, value);
      } else if (!component.isNullable()) {
        throw new IllegalArgumentException("a non-null component of " + type + " is null");
      }
    }
  }

  @Override
  public Object read(ByteBuf input) {
    Object[] values = new Object[components.length];
    for (int index = 0; index < values.length; index++) {
      Component component = components[index];
      if (!component.isNullable() || input.readBoolean()) {
        values[index] = component.codec().read(input);
      }
    }
    try {
      return (Object) constructor.invokeExact(values);
    } catch (RuntimeException | Error unchecked) {
      throw unchecked;
    } catch (Throwable checked) {
      throw new IllegalStateException(checked);
    }
  }

  private static @Nullable Object invoke(MethodHandle accessor, Object record) {
    try {
      return (Object) accessor.invokeExact(record);
    } catch (RuntimeException | Error unchecked) {
      throw unchecked;
    } catch (Throwable checked) {
      throw new IllegalStateException(checked);
    }
  }
}
