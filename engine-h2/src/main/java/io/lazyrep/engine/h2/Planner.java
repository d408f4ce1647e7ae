package io.lazyrep.engine.h2;

import io.lazyrep.core.execution.Signature;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.engine.h2.dialect.CopyPlan;
import io.lazyrep.engine.h2.dialect.DialectCursor;
import io.lazyrep.engine.h2.dialect.DmlPlan;
import io.lazyrep.engine.h2.dialect.LiteralZone;
import io.lazyrep.engine.h2.dialect.NameScope;
import io.lazyrep.engine.h2.dialect.Plan;
import io.lazyrep.engine.h2.dialect.QueryPlan;
import io.lazyrep.engine.h2.dialect.SyntaxErrors;
import io.lazyrep.engine.h2.storage.Catalog;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.SqlText;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.Token;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.h2.engine.SessionLocal;
import org.jspecify.annotations.Nullable;

/** The H2 session and the cached plans of one thread, for the catalog that it used last. */
final class Planner {
  private static final int MAX_CACHED_TEXT_LENGTH = 4 << 20;
  private static final int MAX_PLAN_COUNT = 1024;
  private static final int MAX_SCOPE_COUNT = 64;

  private record ScopeKey(String user, @Nullable String searchPath, @Nullable String timeZone) {}

  private record PlanKey(ScopeKey scope, Statement statement) {}

  private final String database;
  private final Map<ScopeKey, NameScope> scopes = new HashMap<>();
  private final LinkedHashMap<PlanKey, Plan> plans = new LinkedHashMap<>(16, 0.75f, true);
  private long cachedTextLength;
  private @Nullable NameScope activeScope;
  private @Nullable ScopeKey activeKey;

  Planner(String database) {
    this.database = database;
  }

  /** Configures the thread's session for {@code catalog} and {@code settings}. */
  NameScope enterScope(Catalog catalog, SessionSettings settings) {
    ScopeKey key =
        new ScopeKey(
            settings.state().user(),
            settings.findRawValue("search_path"),
            settings.findRawValue("timezone"));
    boolean keepsCatalog = activeScope != null && activeScope.catalog().equals(catalog);
    if (keepsCatalog && key.equals(activeKey)) {
      return Objects.requireNonNull(activeScope);
    }
    SessionLocal session =
        keepsCatalog ? Objects.requireNonNull(activeScope).session() : catalog.createSession();
    NameScope scope = keepsCatalog ? scopes.get(key) : null;
    if (scope == null) {
      scope = createScope(catalog, session, settings);
      if (!keepsCatalog || scopes.size() >= MAX_SCOPE_COUNT) {
        scopes.clear();
        plans.clear();
        cachedTextLength = 0;
      }
      scopes.put(key, scope);
    }
    scope.configureSession(session);
    activeScope = scope;
    activeKey = key;
    return scope;
  }

  /** Returns the cached plan of {@code statement} in the scope that was entered last. */
  @Nullable Plan findPlan(Statement statement) {
    return plans.get(new PlanKey(Objects.requireNonNull(activeKey), statement));
  }

  Plan createPlan(Statement statement) {
    Signature signature = statement.signature();
    String zone = signature == null ? null : signature.literalSettings();
    Plan plan =
        zone == null
            ? buildPlan(statement)
            : LiteralZone.createPlanIn(Parameters.parseZone(zone), () -> buildPlan(statement));
    // A schema change discards all plans, so one check of each is enough.
    Signatures.checkResultType(statement, plan);
    storePlan(statement, plan);
    return plan;
  }

  private Plan buildPlan(Statement statement) {
    NameScope scope = Objects.requireNonNull(activeScope);
    List<Token> tokens = DialectCursor.tokenizeBytes(statement.text());
    SyntaxErrors.checkTokens(tokens);
    StatementKind kind = StatementKind.classify(tokens);
    return switch (kind) {
      case QUERY -> new QueryPlan(scope, tokens, statement.parameterTypes());
      case DML -> new DmlPlan(scope, tokens, statement.parameterTypes());
      case COPY_IN, COPY_OUT -> new CopyPlan(scope, tokens);
      default -> UtilityStatements.planStatement(kind, tokens, scope);
    };
  }

  private void storePlan(Statement statement, Plan plan) {
    plans.put(new PlanKey(Objects.requireNonNull(activeKey), statement), plan);
    cachedTextLength += statement.text().length();
    Iterator<PlanKey> oldestFirst = plans.keySet().iterator();
    while (plans.size() > MAX_PLAN_COUNT || cachedTextLength > MAX_CACHED_TEXT_LENGTH) {
      cachedTextLength -= oldestFirst.next().statement().text().length();
      oldestFirst.remove();
    }
  }

  /** H2 retains the results of a plan's subqueries and views, which are large after a long run. */
  void releaseResults(Statement statement) {
    if (plans.remove(new PlanKey(Objects.requireNonNull(activeKey), statement)) != null) {
      cachedTextLength -= statement.text().length();
    }
    Objects.requireNonNull(activeScope).session().clearViewIndexCache();
  }

  private NameScope createScope(Catalog catalog, SessionLocal session, SessionSettings settings) {
    String user = settings.state().user();
    List<String> searchPath =
        SqlLexer.tokenize(
                WireFormat.encodeUtf8(settings.getValue("search_path"))
                    .replace("\"$user\"", "$user")
                    .replace("$user", SqlText.quoteIdentifier(user)))
            .stream()
            .filter(Token::isIdentifier)
            .map(token -> WireFormat.decodeUtf8(token.value()))
            .filter(catalog::hasUserSchema)
            .toList();
    return new NameScope(
        catalog,
        session,
        database,
        user,
        searchPath,
        Parameters.parseZone(settings.getValue("timezone")));
  }
}
