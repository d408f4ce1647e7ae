package io.lazyrep.core.codec;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a record as its components in order. A nullable one is preceded by a presence flag. Each
 * direction is one composed method handle, which the JIT compiler inlines like handwritten code.
 *
 * @param writer takes the buffer and the record
 * @param reader takes the buffer
 */
record RecordCodec(MethodHandle writer, MethodHandle reader) implements Codec<Object> {
  private static final MethodType WRITER_TYPE =
      MethodType.methodType(void.class, ByteBuf.class, Object.class);
  private static final MethodType READER_TYPE = MethodType.methodType(Object.class, ByteBuf.class);

  private record Component(Class<?> owner, Codec<Object> codec, boolean isNullable) {
    @SuppressWarnings("UnusedMethod") // Called through a method handle.
    void write(ByteBuf output, @Nullable Object value) {
      if (isNullable) {
        output.writeBoolean(value != null);
      }
      if (value != null) {
        codec.write(output, value);
      } else if (!isNullable) {
        throw new IllegalArgumentException("a non-null component of " + owner + " is null");
      }
    }

    @SuppressWarnings("UnusedMethod") // Called through a method handle.
    @Nullable Object read(ByteBuf input) {
      return !isNullable || input.readBoolean() ? codec.read(input) : null;
    }
  }

  static RecordCodec create(Class<?> type) {
    RecordComponent[] declared = type.getRecordComponents();
    Class<?>[] parameterTypes = new Class<?>[declared.length];
    MethodHandle[] readers = new MethodHandle[declared.length];
    MethodHandle writer = MethodHandles.empty(WRITER_TYPE);
    try {
      MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
      for (int index = declared.length - 1; index >= 0; index--) {
        RecordComponent declaration = declared[index];
        Component component =
            new Component(
                type,
                Codecs.getCodec(declaration.getGenericType()),
                declaration.getAnnotatedType().isAnnotationPresent(Nullable.class));
        MethodHandle accessor =
            lookup.unreflect(declaration.getAccessor()).asType(MethodType.genericMethodType(1));
        writer =
            MethodHandles.foldArguments(
                writer,
                MethodHandles.filterArguments(
                    MethodHandles.lookup().bind(component, "write", WRITER_TYPE), 1, accessor));
        readers[index] = MethodHandles.lookup().bind(component, "read", READER_TYPE);
        parameterTypes[index] = declaration.getType();
      }
      MethodHandle constructor =
          lookup
              .findConstructor(type, MethodType.methodType(void.class, parameterTypes))
              .asType(MethodType.genericMethodType(declared.length));
      // Filters run from left to right, and all of them get the one buffer.
      return new RecordCodec(
          writer,
          MethodHandles.permuteArguments(
              MethodHandles.filterArguments(constructor, 0, readers),
              READER_TYPE,
              new int[declared.length]));
    } catch (ReflectiveOperationException exception) {
      throw new IllegalArgumentException("cannot access " + type, exception);
    }
  }

  @Override
  public void write(ByteBuf output, Object record) {
    try {
      writer.invokeExact(output, record);
    } catch (Throwable failure) {
      throw toUnchecked(failure);
    }
  }

  @Override
  public Object read(ByteBuf input) {
    try {
      return (Object) reader.invokeExact(input);
    } catch (Throwable failure) {
      throw toUnchecked(failure);
    }
  }

  private static RuntimeException toUnchecked(Throwable failure) {
    if (failure instanceof Error error) {
      throw error;
    }
    return failure instanceof RuntimeException unchecked
        ? unchecked
        : new IllegalStateException(failure);
  }
}
