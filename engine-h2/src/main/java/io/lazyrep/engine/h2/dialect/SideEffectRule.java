package io.lazyrep.engine.h2.dialect;

import io.lazyrep.engine.h2.storage.ScratchDatabase;
import io.lazyrep.engine.h2.storage.SqlFunctions;
import io.lazyrep.engine.h2.types.Refusals;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.h2.command.query.Query;
import org.h2.command.query.Select;
import org.h2.expression.function.JavaFunction;
import org.h2.result.SortOrder;

/**
 * Allows a function with side effects only where H2 calls it for the same rows as PostgreSQL, in
 * the same order. H2 evaluates a select list before {@code HAVING}, any sort and the limit.
 */
final class SideEffectRule {
  private static final Set<String> H2_FUNCTION_NAMES =
      ExpressionTranslator.STATEFUL_FUNCTIONS.stream()
          .map(SqlFunctions::getH2Name)
          .collect(Collectors.toSet());

  private SideEffectRule() {}

  /** {@code query} must be prepared. */
  static void checkQuery(Query query) {
    boolean isLimited = query.getFetch() != null || query.getOffset() != null;
    if (!(query instanceof Select select)) {
      // The translator adds OFFSET 0 to VALUES.
      if (query.getFetch() != null || (isLimited && !query.getOffset().getTraceSQL().equals("0"))) {
        refuseCalls(query);
      }
      return;
    }
    SortOrder sort = (SortOrder) H2Internals.findFieldValue(select, "sort");
    boolean stopsAtLimit =
        sort == null
            && select.getOffset() == null
            && !select.isGroupQuery()
            && !select.isAnyDistinct();
    if ((isLimited && !stopsAtLimit)
        || select.isWindowQuery()
        || (Integer) H2Internals.getFieldValue(select, "havingIndex") >= 0) {
      select.getExpressions().forEach(SideEffectRule::refuseCalls);
    } else if (sort != null) {
      // PostgreSQL too evaluates the sort keys before the sort.
      IntStream.range(0, select.getColumnCount())
          .filter(
              index -> Arrays.stream(sort.getQueryColumnIndexes()).noneMatch(key -> key == index))
          .forEach(index -> refuseCalls(select.getExpressions().get(index)));
    }
  }

  private static void refuseCalls(Object root) {
    SyntaxTreeWalker.visitAll(
        root,
        node -> {
          if (node instanceof JavaFunction function
              && H2_FUNCTION_NAMES.contains(
                  ScratchDatabase.FUNCTION_SCHEMA + "." + function.getName())) {
            throw Refusals.create(
                "nextval(), set_config() or pg_notify() with this ORDER BY, HAVING, OVER, LIMIT or OFFSET",
                "Move that clause to a subquery in FROM.");
          }
        });
  }
}
