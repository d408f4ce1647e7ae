package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.memory.MemoryBudget;
import io.lazyrep.core.memory.Reservation;
import io.lazyrep.dispatcher.statement.Identifiers;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The protocol-level prepared statements of a session. The empty name is the unnamed statement. */
final class PreparedStatements {
  private static final long MAX_NAMED_BYTES = 128 << 20;

  private final Map<String, PreparedStatement> statements = new HashMap<>();
  private final Reservation memory = MemoryBudget.getNodeBudget().createReservation();
  private long namedBytes;

  PreparedStatement get(String name) {
    PreparedStatement statement = statements.get(name);
    if (statement == null) {
      throw new SqlErrorException(
          "26000",
          name.isEmpty()
              ? "unnamed prepared statement does not exist"
              : "prepared statement " + Identifiers.quote(name) + " does not exist");
    }
    return statement;
  }

  @Nullable PreparedStatement find(String name) {
    return statements.get(name);
  }

  void add(String name, PreparedStatement statement) {
    if (!name.isEmpty() && statements.containsKey(name)) {
      throw new SqlErrorException(
          "42P05", "prepared statement " + Identifiers.quote(name) + " already exists");
    }
    if (namedBytes + estimateNamedBytes(name, statement) > MAX_NAMED_BYTES) {
      throw new SqlErrorException(
          SqlError.PROGRAM_LIMIT_EXCEEDED,
          "the prepared statements of a session can take at most " + MAX_NAMED_BYTES + " bytes");
    }
    memory.resize(estimateBytes() + statement.getByteCount(), "a prepared statement");
    replace(name, statement);
  }

  /** Sets or, for null, removes a statement. Returns the previous one. */
  @Nullable PreparedStatement replace(String name, @Nullable PreparedStatement statement) {
    PreparedStatement previous =
        statement == null ? statements.remove(name) : statements.put(name, statement);
    namedBytes += estimateNamedBytes(name, statement) - estimateNamedBytes(name, previous);
    memory.adopt(estimateBytes());
    return previous;
  }

  void removeNamed() {
    statements.keySet().removeIf(name -> !name.isEmpty());
    namedBytes = 0;
    memory.adopt(estimateBytes());
  }

  void release() {
    statements.clear();
    namedBytes = 0;
    memory.release();
  }

  private long estimateBytes() {
    PreparedStatement unnamed = statements.get("");
    return namedBytes + (unnamed == null ? 0 : unnamed.getByteCount());
  }

  private static long estimateNamedBytes(String name, @Nullable PreparedStatement statement) {
    return name.isEmpty() || statement == null ? 0 : statement.getByteCount();
  }
}
