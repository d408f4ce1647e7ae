package io.lazyrep.dispatcher.freshness;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.lazyrep.core.codec.Codec;
import io.lazyrep.core.codec.ScratchBuffer;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.Statement;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the keys of the {@link ResultCache}, for all event loops. A session state or a bound
 * statement is replaced with an id that is never reused, so equal keys imply equal values.
 */
final class ResultKeyEncoder {
  private static final Codec<Operation> OPERATION_CODEC = Codec.of(Operation.class);
  private static final Codec<String> STRING_CODEC = Codec.of(String.class);
  private static final Codec<byte[]> BYTES_CODEC = Codec.of(byte[].class);

  /** The ids of the values of one type. Threads share the slots, whose entries are immutable. */
  private static final class IdTable<T> {
    private static final int SLOT_COUNT = 1024;
    private static final int MAX_VALUE_BYTES = 2048;
    private static final int MAX_ID_COUNT = 4096;

    /** Precedes the bytes of a value that is too large for an id. */
    private static final long NO_ID = 0;

    private record Entry(Object value, long id) {}

    private final Codec<T> codec;
    private final @Nullable Entry[] entriesByIdentity = new Entry[SLOT_COUNT];
    private final AtomicLong lastId = new AtomicLong(NO_ID);
    private final Cache<ByteBuffer, Long> idsByBytes =
        Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_ID_COUNT).build();

    IdTable(Class<T> type) {
      codec = Codec.of(type);
    }

    @SuppressWarnings("ReferenceEquality")
    void write(ByteBuf output, T value) {
      int slot = System.identityHashCode(value) & (SLOT_COUNT - 1);
      Entry entry = entriesByIdentity[slot];
      if (entry == null || entry.value() != value) {
        byte[] bytes = codec.encode(value);
        if (bytes.length > MAX_VALUE_BYTES) {
          output.writeLong(NO_ID).writeBytes(bytes);
          return;
        }
        long id = idsByBytes.get(ByteBuffer.wrap(bytes), key -> lastId.incrementAndGet());
        entry = new Entry(value, id);
        entriesByIdentity[slot] = entry;
      }
      output.writeLong(entry.id());
    }
  }

  private final IdTable<SessionState> states = new IdTable<>(SessionState.class);
  private final IdTable<Statement> statements = new IdTable<>(Statement.class);

  byte[] encode(SessionState state, List<Operation> operations) {
    return ScratchBuffer.encode((output, written) -> write(output, state, written), operations);
  }

  private void write(ByteBuf output, SessionState state, List<Operation> operations) {
    states.write(output, state);
    for (Operation operation : operations) {
      output.writeBoolean(operation instanceof Operation.Bind);
      if (operation instanceof Operation.Bind bind) {
        STRING_CODEC.write(output, bind.portal());
        statements.write(output, bind.statement());
        BYTES_CODEC.write(output, bind.arguments());
      } else {
        OPERATION_CODEC.write(output, operation);
      }
    }
  }
}
