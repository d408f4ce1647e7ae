package io.lazyrep.engine.postgres.connection;

import io.lazyrep.core.SqlError;
import io.lazyrep.pgwire.ErrorFields;
import io.lazyrep.pgwire.WireFormat;
import io.netty.buffer.Unpooled;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** An ErrorResponse of the server, or the loss of a connection. */
public final class PostgresException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final String CONNECTION_FAILURE = "08006";
  private static final Set<String> INDEX_PAGE_CHECKS =
      Set.of("_bt_checkpage", "_bt_getmeta", "_hash_checkpage", "gistcheckpage");

  private static final Pattern FILE_ACCESS_MESSAGE =
      Pattern.compile("could not [^\"]*(file|directory)\\b.*: ");

  private final transient ErrorFields fields;

  private PostgresException(ErrorFields fields) {
    super(
        fields.getSqlState() + ": " + WireFormat.decodeUtf8(fields.getMessage()),
        null,
        false,
        false);
    this.fields = fields;
  }

  static PostgresException ofErrorResponse(byte[] errorResponse) {
    return new PostgresException(
        ErrorFields.read(Unpooled.wrappedBuffer(errorResponse).skipBytes(WireFormat.HEADER_BYTES)));
  }

  public static PostgresException ofConnectionFailure(String message) {
    return ofFatalError(SqlError.of(CONNECTION_FAILURE, message));
  }

  static PostgresException ofFatalError(SqlError error) {
    return new PostgresException(ErrorFields.of("FATAL", error));
  }

  public String getSqlState() {
    return fields.getSqlState();
  }

  /** The complete ErrorResponse message. */
  public byte[] getErrorResponse() {
    return WireFormat.toBytes(output -> fields.write(output, 'E'));
  }

  /** Returns the field with the protocol's {@code code}, such as 'M', or an empty string. */
  public String getField(char code) {
    return WireFormat.decodeUtf8(fields.fields().getOrDefault(code, ""));
  }

  /** Returns this error for a statement that has {@code count} fewer characters before it. */
  public PostgresException shiftPosition(int count) {
    Map<Character, String> shifted = new LinkedHashMap<>(fields.fields());
    shifted.computeIfPresent(
        'P', (code, position) -> Integer.toString(Math.max(1, Integer.parseInt(position) - count)));
    return new PostgresException(new ErrorFields(shifted));
  }

  public SqlError toSqlError() {
    return fields.toSqlError();
  }

  /**
   * Whether a page failed its checksum, or is no valid page of its index. SQL can raise these
   * codes, but not from these source locations.
   */
  public boolean isCorruptPage() {
    return (getSqlState().equals("XX001") && getField('F').equals("bufmgr.c"))
        || (getSqlState().equals("XX002") && INDEX_PAGE_CHECKS.contains(getField('R')));
  }

  /**
   * Whether a system call on a file has failed with an errno for which the server has no SQLSTATE
   * of class 53 or 58, such as EDQUOT or EROFS. Its {@code lc_messages} is {@code C}.
   */
  public boolean isFileAccessFailure() {
    return Set.of("XX000", "42501", "42809").contains(getSqlState())
        && !getField('R').equals("exec_stmt_raise")
        && FILE_ACCESS_MESSAGE.matcher(getField('M')).lookingAt();
  }

  /** Whether the server's shared lock table had no room for a lock. */
  public boolean isLockTableFull() {
    return getSqlState().equals("53200") && getField('F').equals("lock.c");
  }

  /** Whether the connection ends with this error. */
  public boolean isConnectionFailure() {
    return fields.getSeverity().equals("FATAL") || fields.getSeverity().equals("PANIC");
  }

  public boolean isInternalError() {
    return getSqlState().equals("XX000");
  }

  /** Whether another transaction has changed a catalog row first, which the server calls XX000. */
  public boolean isCatalogConflict() {
    return getField('R').matches("simple_heap_(update|delete)")
        && getField('M').startsWith("tuple concurrently ");
  }
}
