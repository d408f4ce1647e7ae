package io.lazyrep.engine.h2.dialect;

import io.lazyrep.core.SqlErrorException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.h2.command.Prepared;
import org.h2.table.QueryExpressionTable;

/**
 * Limits the size of a statement with its views and {@code WITH} queries expanded. H2 traverses
 * each of them once per reference, which can take exponential time and cannot be interrupted.
 */
final class NestedQueryLimit implements SyntaxTreeWalker.Visitor {
  private static final int MAX_REFERENCE_COUNT = 10_000;

  private final Map<QueryExpressionTable, Integer> countsByTable;
  private int referenceCount;

  private NestedQueryLimit(Map<QueryExpressionTable, Integer> countsByTable) {
    this.countsByTable = countsByTable;
  }

  static void checkStatement(Prepared statement) {
    new NestedQueryLimit(new IdentityHashMap<>()).countReferences(statement);
  }

  @Override
  public Object visitNode(Object node, List<Operand> operands) {
    return node;
  }

  @Override
  public void visitNestedQuery(QueryExpressionTable table) {
    // A recursive reference finds the count 0. An invalid view has no query.
    Integer innerCount = countsByTable.putIfAbsent(table, 0);
    if (innerCount == null) {
      innerCount =
          table.getQuery() == null
              ? 0
              : new NestedQueryLimit(countsByTable).countReferences(table.getQuery());
      countsByTable.put(table, innerCount);
    }
    referenceCount += 1 + innerCount;
    if (referenceCount > MAX_REFERENCE_COUNT) {
      throw new SqlErrorException(
          "54001",
          "the statement expands to more than "
              + MAX_REFERENCE_COUNT
              + " references to views, WITH queries and subqueries in FROM");
    }
  }

  private int countReferences(Prepared statement) {
    new SyntaxTreeWalker(this).walkStatement(statement);
    return referenceCount;
  }
}
