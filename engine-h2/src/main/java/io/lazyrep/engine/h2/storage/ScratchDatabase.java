package io.lazyrep.engine.h2.storage;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.h2.command.ParserBase;
import org.h2.engine.ConnectionInfo;
import org.h2.engine.Database;
import org.h2.engine.Engine;
import org.h2.engine.Mode;
import org.h2.engine.Right;
import org.h2.engine.SessionLocal;
import org.h2.engine.User;
import org.h2.result.ResultInterface;
import org.h2.util.TimeZoneProvider;

/** Opens private H2 databases that hold a schema and no rows. */
public final class ScratchDatabase {
  /** The schema of {@link SqlFunctions}. */
  public static final String FUNCTION_SCHEMA = "lazyrep_functions";

  private static final String URL =
      "jdbc:h2:mem:;MODE=PostgreSQL;DATABASE_TO_LOWER=TRUE;DEFAULT_NULL_ORDERING=HIGH"
          + ";DB_CLOSE_ON_EXIT=FALSE;TRACE_LEVEL_FILE=0;ANALYZE_AUTO=0;QUERY_CACHE_SIZE=0"
          + ";DEFAULT_TABLE_ENGINE="
          + StoredTableEngine.class.getName();

  /** H2's keywords that PostgreSQL accepts as column names. */
  private static final BitSet NON_KEYWORDS =
      new InterruptibleKeywordSet(
          ParserBase.parseNonKeywords(
              "KEY,VALUE,YEAR,MONTH,DAY,HOUR,MINUTE,SECOND,MINUS,ROWNUM,_ROWID_".split(",", -1)));

  private static final AtomicInteger LAST_SESSION_ID = new AtomicInteger(100);

  static {
    // Keeps the scale of a value in an unconstrained numeric column. Conversions pads the others.
    Mode.getInstance("PostgreSQL").convertOnlyToSmallerScale = true;
    // GROUP BY matches a key with the output column of the same name, so names must be distinct.
    Mode.getInstance("PostgreSQL").expressionNames = Mode.ExpressionNames.OPTIMIZED_SQL;
  }

  private ScratchDatabase() {}

  /** Returns an administrator's session on a new database with the schema {@code definition}. */
  public static SessionLocal open(SchemaDefinition definition) {
    SessionLocal session =
        Engine.createSession(new ConnectionInfo(URL, new Properties(), "admin", ""));
    configureSession(session);
    session.getDatabase().setCompareMode(CodePointCollation.INSTANCE);
    // H2 keeps the state of a cascade in the constraint, which threads share. See
    // ForeignKeyEnforcer.
    session.getDatabase().setReferentialIntegrity(false);
    executeStatement(session, "CREATE SCHEMA " + FUNCTION_SCHEMA);
    for (String declaration : SqlFunctions.getDeclarations()) {
      executeStatement(session, declaration);
    }
    for (String statement : definition.statements()) {
      executeStatement(session, statement);
    }
    return session;
  }

  public static void executeStatement(SessionLocal session, String sql) {
    session.prepareLocal(sql).executeUpdate(null);
  }

  /** Returns the statements that recreate the user's objects. */
  public static List<String> exportStatements(SessionLocal session) {
    List<String> statements = new ArrayList<>();
    try (ResultInterface script =
        session
            .prepareLocal("SCRIPT NODATA NOPASSWORDS NOSETTINGS NOVERSION")
            .executeQuery(0, 0, false)) {
      while (script.next()) {
        String statement = script.currentRow()[0].getString();
        if (Stream.of(
                "--",
                "CREATE USER",
                "CREATE FORCE ALIAS",
                "CREATE SCHEMA IF NOT EXISTS \"" + FUNCTION_SCHEMA + "\"")
            .noneMatch(statement::startsWith)) {
          statements.add(statement);
        }
      }
    }
    // A constraint would adopt an earlier index on its columns, which could then not be dropped.
    statements.sort(
        Comparator.comparing(
            statement ->
                statement.startsWith("CREATE INDEX") || statement.startsWith("CREATE UNIQUE")));
    return statements;
  }

  static SessionLocal createClientSession(Database database) {
    User user = new User(database, 0, "client", false);
    user.grantRight(null, new Right(database, 0, user, Right.ALTER_ANY_SCHEMA, null));
    SessionLocal session = new SessionLocal(database, user, LAST_SESSION_ID.incrementAndGet());
    configureSession(session);
    return session;
  }

  private static void configureSession(SessionLocal session) {
    session.setNonKeywords(NON_KEYWORDS);
    session.setTimeZone(TimeZoneProvider.UTC);
  }
}
