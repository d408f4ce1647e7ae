package io.lazyrep.engine.h2.dialect;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.h2.types.Refusals;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.h2.api.ErrorCode;
import org.h2.command.Prepared;
import org.h2.command.QueryScope;
import org.h2.command.query.Query;
import org.h2.command.query.Select;
import org.h2.command.query.SelectListColumnResolver;
import org.h2.command.query.SelectUnion;
import org.h2.engine.SessionLocal;
import org.h2.expression.Alias;
import org.h2.expression.BinaryOperation;
import org.h2.expression.Expression;
import org.h2.expression.ExpressionColumn;
import org.h2.expression.ExpressionList;
import org.h2.expression.Parameter;
import org.h2.expression.Subquery;
import org.h2.expression.ValueExpression;
import org.h2.expression.analysis.DataAnalysisOperation;
import org.h2.expression.condition.ConditionAndOr;
import org.h2.expression.function.CastSpecification;
import org.h2.expression.function.CoalesceFunction;
import org.h2.message.DbException;
import org.h2.table.CTE;
import org.h2.table.QueryExpressionTable;
import org.h2.table.Table;
import org.h2.table.TableView;
import org.jspecify.annotations.Nullable;

/**
 * Prepares a statement so that its expressions evaluate as in PostgreSQL. Before H2 optimizes it,
 * arithmetic and casts are replaced, and each operation and clause gets its type rule.
 *
 * <p>H2 executes a derived table or a {@code WITH} query from its SQL text, and optimizes it while
 * it parses. Each is parsed again on its own, and what would need a replacement there is refused.
 */
final class ExpressionAdapter {
  private final SessionLocal session;
  private final List<Runnable> parameterChecks = new ArrayList<>();
  private final Set<Table> checkedTables = Collections.newSetFromMap(new IdentityHashMap<>());

  private boolean hasNestedQuery;
  private boolean isStored;

  ExpressionAdapter(SessionLocal session) {
    this.session = session;
  }

  /** {@code isReplaceable} is false if H2 will store the statement's expressions as text. */
  Prepared prepareStatement(String sql, boolean isReplaceable) {
    try {
      Prepared statement = H2Internals.parseStatement(session, sql, null, null);
      NestedQueryLimit.checkStatement(statement);
      isStored = !isReplaceable;
      new Pass(statement, sql, statement, isReplaceable).adaptStatement();
      return statement;
    } catch (DbException exception) {
      if (exception.getErrorCode() == ErrorCode.DATA_CONVERSION_ERROR_1) {
        // H2 has matched types before a rule could run, so PostgreSQL's result is unknown.
        throw new SqlErrorException(H2Errors.toRefusal(exception));
      }
      throw exception;
    } finally {
      // Only H2's own entry point empties this cache, which would retain every derived table's
      // rows.
      session.getViewIndexCache(true).clear();
      checkedTables.clear();
    }
  }

  /** Whether the statement has a subquery, a view or a derived table. */
  boolean hasNestedQuery() {
    return hasNestedQuery;
  }

  /** Must follow the binding of the parameters. */
  void checkParameterValues() {
    parameterChecks.forEach(Runnable::run);
  }

  /** Returns the {@code WITH} queries that the text of {@code table} can refer to. */
  private static @Nullable QueryScope findVisibleScope(QueryExpressionTable table) {
    if (!(table instanceof CTE cte)) {
      return table.getQueryScope();
    }
    QueryScope scope = new QueryScope(cte.getQueryScope().parent);
    cte.getQueryScope().tableSubqueries.values().stream()
        .takeWhile(sibling -> !sibling.getName().equals(cte.getName()))
        .forEach(sibling -> scope.tableSubqueries.put(sibling.getName(), sibling));
    if (cte.isRecursive()) {
      scope.tableSubqueries.put(cte.getName(), cte);
    }
    return scope;
  }

  private static void checkRecursion(SelectUnion union) {
    if (union.getRight() instanceof Select step && step.isGroupQuery()) {
      throw Refusals.create("grouping in the recursive part of a WITH query");
    }
    for (int index = 0; index < union.getColumnCount(); index++) {
      if (Operand.listColumns(union).get(index).getValueType()
          != Operand.listColumns(union.getLeft()).get(index).getValueType()) {
        throw Refusals.create(
            "a recursion that changes the type of a column", "Cast its first value.");
      }
    }
  }

  /** The adaptation of one parsed text. */
  private final class Pass implements SyntaxTreeWalker.Visitor {
    private final Prepared statement;
    private final String sql;
    private final Prepared outermost;
    private final TypeResolver types;
    private final OperatorRules operators;
    private final List<Runnable> clauseRules = new ArrayList<>();
    private final List<Runnable> correlationRules = new ArrayList<>();
    private final List<Select> selects = new ArrayList<>();
    private final IdentityHashMap<Object, List<Operand>> operandsByNode = new IdentityHashMap<>();

    /** {@code sql} is the text of {@code outermost}, which owns the parameters. */
    Pass(Prepared statement, String sql, Prepared outermost, boolean isReplaceable) {
      this.statement = statement;
      this.sql = sql;
      this.outermost = outermost;
      types = new TypeResolver(session, isReplaceable, isStored);
      operators = new OperatorRules(types, isReplaceable, parameterChecks::add);
    }

    void adaptStatement() {
      if ((isStored || !statement.equals(outermost))
          && statement instanceof SelectUnion union
          && (union.getFetch() != null || union.getOffset() != null)) {
        // H2 would apply the outer query's conditions before the limit.
        throw TypeResolver.createNestedRefusal("LIMIT or OFFSET after UNION, INTERSECT or EXCEPT");
      }
      new SyntaxTreeWalker(this).walkStatement(statement);
      selects.forEach(select -> GroupingRule.checkSelect(select, operandsByNode));
      statement.prepare();
      correlationRules.forEach(Runnable::run);
      operators.restoreSumTypes();
      selects.forEach(IndexOrder::avoidSort);
      clauseRules.forEach(Runnable::run);
    }

    @Override
    public void visitNestedQuery(QueryExpressionTable table) {
      hasNestedQuery = true;
      // A view was checked when it was created.
      if (table instanceof TableView || !checkedTables.add(table)) {
        return;
      }
      String nestedSql = table.getQuery().getSQL();
      if (!sql.contains(nestedSql)) {
        // H2 has replaced the text with that of the optimized query.
        throw Refusals.create(
            "a query in WITH RECURSIVE that does not refer to itself",
            "Move it to a WITH clause without RECURSIVE, or to a subquery.");
      }
      Prepared nested =
          H2Internals.parseStatement(session, nestedSql, findVisibleScope(table), outermost);
      new Pass(nested, sql, outermost, false).adaptStatement();
      if (table instanceof CTE cte && cte.isRecursive() && nested instanceof SelectUnion union) {
        checkRecursion(union);
      }
      for (int index = 0; index < table.getColumns().length; index++) {
        if (StringTypes.isVarchar((Query) nested, index)
            != StringTypes.isVarchar(table.getQuery(), index)) {
          throw TypeResolver.createNestedRefusal("this mix of text and varchar constants");
        }
      }
    }

    @Override
    public Object visitNode(Object node, List<Operand> operands) {
      if (node instanceof Expression expression) {
        return adaptExpression(expression, operands);
      }
      hasNestedQuery |= node instanceof Query && !node.equals(outermost);
      for (Operand operand : operands) {
        if (operand.fieldName().equals("condition")
            || operand.fieldName().equals("joinCondition")) {
          requireBoolean(operand.getExpression(), operand::setExpression);
        }
      }
      if (node instanceof Select select) {
        selects.add(select);
        int havingIndex = (Integer) H2Internals.getFieldValue(select, "havingIndex");
        if (havingIndex >= 0) {
          requireBoolean(
              select.getExpressions().get(havingIndex),
              having -> select.getExpressions().set(havingIndex, having));
        }
      }
      clauseRules.add(new ClauseRules(types).createRule(node));
      return node;
    }

    /** H2 removes a constant condition when it optimizes, so the check cannot wait for that. */
    private void requireBoolean(Expression condition, Consumer<Expression> setter) {
      Expression conjunction =
          new ConditionAndOr(ConditionAndOr.AND, condition, ValueExpression.TRUE);
      setter.accept(adaptExpression(conjunction, SyntaxTreeWalker.listOperands(conjunction)));
    }

    private Expression adaptExpression(Expression node, List<Operand> operands) {
      if (node instanceof ValueExpression) {
        types.registerLiteral(node);
        return node;
      } else if (node instanceof ExpressionColumn column) {
        if (H2Internals.findFieldValue(node, "columnResolver")
            instanceof SelectListColumnResolver) {
          throw new SqlErrorException(
              "42703", "column \"" + column.getColumn().getName() + "\" does not exist");
        }
        return node;
      } else if (node instanceof CoalesceFunction && operands.size() == 1) {
        return operands.get(0).getExpression();
      } else if (node instanceof Parameter
          || node instanceof Alias
          || (node instanceof Subquery subquery && subquery.getQuery().getColumnCount() > 1)
          || node instanceof ExpressionList) {
        operandsByNode.put(node, operands);
        return node;
      }
      if (node instanceof DataAnalysisOperation call
          && !statement.equals(H2Internals.findFieldValue(call, "select"))) {
        correlationRules.add(() -> GroupingRule.checkCorrelation(call, operands));
      }
      Expression operation = replaceOperation(node);
      List<Operand> inputs =
          operation == node ? operands : SyntaxTreeWalker.listOperands(operation);
      Expression result =
          new TypedOperation(
              operation, inputs, types, () -> operators.applyRule(operation, inputs));
      operandsByNode.put(operation, inputs);
      operandsByNode.put(result, List.of(Operand.createDetached(operation)));
      return result;
    }

    private Expression replaceOperation(Expression node) {
      if (node instanceof BinaryOperation) {
        return new Arithmetic(
            (BinaryOperation.OpType) H2Internals.getFieldValue(node, "opType"),
            node.getSubexpression(0),
            node.getSubexpression(1));
      } else if (node instanceof CastSpecification) {
        return new Cast(node.getSubexpression(0), node.getType());
      }
      return node;
    }
  }
}
