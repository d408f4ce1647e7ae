package io.lazyrep.engine.postgres.capture;

import com.github.benmanes.caffeine.cache.Cache;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Surrounds a {@code COPY FROM STDIN} with the calls of {@code bulk-copy.sql}. */
public final class BulkCopy {
  private static final String TABLE_OID =
      "pg_catalog.to_regclass($2::pg_catalog.text)::pg_catalog.oid";
  private static final String BEGIN =
      "SELECT * FROM lazyrep_internal.begin_bulk_copy(lazyrep_internal.unwrap_secret($1), "
          + TABLE_OID
          + ", $3::pg_catalog.int4, $4::pg_catalog.int8, CURRENT_USER)";
  private static final String EXTRACT =
      "SELECT * FROM lazyrep_internal.extract_bulk_copy(lazyrep_internal.unwrap_secret($1), "
          + TABLE_OID
          + ", $3::pg_catalog.text)";

  /** A table that has only the new rows, and that the client's role may read with {@code COPY}. */
  private record Export(long oid, String qualifiedName, CopiedRowReader reader) {}

  /** A name without Unicode escapes, which {@code to_regclass} reads like the parser. */
  private static final Pattern PLAIN_NAME =
      Pattern.compile("(\\w++|\"[^\"]++\")(\\.(\\w++|\"[^\"]++\"))?");

  private final byte[] secret;
  private final byte[] tableName;
  private final CapturedRows rows;
  private final Cache<String, Long> rowCounts;
  private final String name;
  private final int copyNumber;
  private @Nullable Export export;

  private BulkCopy(
      byte[] secret, String tableName, CapturedRows rows, Cache<String, Long> rowCounts) {
    this.rowCounts = rowCounts;
    this.name = tableName;
    this.copyNumber = rows.beginCopy();
    this.rows = rows;
    this.secret = secret;
    this.tableName = tableName.getBytes(StandardCharsets.ISO_8859_1);
  }

  /**
   * Returns null if the statement needs the row triggers. A WHERE clause can call client code.
   *
   * @param text one char for each byte
   */
  static @Nullable BulkCopy parse(String text, CaptureContext context, CapturedRows rows) {
    List<Token> tokens = SqlLexer.tokenize(text);
    int endIndex = tokens.size() > 2 && tokens.get(2).isSymbol(".") ? 4 : 2;
    if (tokens.size() <= endIndex
        || !tokens.get(0).isWord("copy")
        || !(tokens.get(endIndex).isWord("from") || tokens.get(endIndex).isSymbol("("))
        || tokens.stream().anyMatch(token -> token.isWord("where"))) {
      return null;
    }
    String name = text.substring(tokens.get(1).start(), tokens.get(endIndex - 1).end());
    return PLAIN_NAME.matcher(name).matches()
        ? new BulkCopy(context.secret(), name, rows, context.copiedRowCounts())
        : null;
  }

  /** Must directly precede the Execute of the statement. */
  public void writeBegin(BackendConnection connection, ReplyHandler handler) {
    connection.writeInternalStatement(
        BEGIN,
        interceptMessages(handler, 'D', message -> readExport(Row.read(message))),
        secret,
        tableName,
        copyNumber,
        rowCounts.getIfPresent(name));
  }

  private void readExport(Row row) {
    if (!row.isNull(0)) {
      export =
          new Export(
              row.getLong(0),
              row.getString(1),
              new CopiedRowReader(
                  Arrays.stream(row.getString(2).split(",", -1))
                      .mapToInt(Integer::parseUnsignedInt)
                      .toArray()));
    }
  }

  /** Must directly follow its CopyDone. The reply to {@link #writeBegin} has arrived by then. */
  public void writeEnd(BackendConnection connection, ReplyHandler handler) {
    Export direct = export;
    if (direct != null) {
      connection.writeInternalStatement(
          "COPY " + direct.qualifiedName() + " TO STDOUT (FORMAT binary)",
          interceptMessages(
              handler,
              'd',
              message -> {
                byte[] image = direct.reader().readImage(message);
                if (image != null) {
                  rows.addCopied(copyNumber, direct.oid(), image);
                }
              }));
    }
    connection.writeInternalStatement(
        EXTRACT,
        interceptMessages(handler, 'D', message -> readRow(Row.read(message))),
        secret,
        tableName,
        direct == null ? null : direct.qualifiedName());
  }

  private void readRow(Row row) {
    if (row.isNull(1)) {
      rowCounts.put(name, row.getLong(0));
    } else {
      rows.addCopied(copyNumber, row.getLong(0), row.getBytes(1));
    }
  }

  /** Passes the messages of {@code dataType} to {@code consumer}, and errors to {@code handler}. */
  private static ReplyHandler interceptMessages(
      ReplyHandler handler, char dataType, Consumer<ByteBuf> consumer) {
    return new ReplyHandler() {
      @Override
      public void onMessage(byte type, ByteBuf message) {
        if (type == dataType) {
          consumer.accept(message);
        }
      }

      @Override
      public void onError(PostgresException error) {
        handler.onError(error);
      }

      @Override
      public void onSkipped(PostgresException cause) {
        handler.onSkipped(cause);
      }
    };
  }
}
