package io.lazyrep.engine.h2.dialect;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.h2.command.Prepared;
import org.h2.expression.Expression;
import org.h2.table.QueryExpressionTable;
import org.h2.table.TableFilter;
import org.jspecify.annotations.Nullable;

/**
 * Visits the nodes of a parsed H2 statement, children first. H2's own visitor cannot replace nodes
 * and has no callback, so this one follows the nodes' fields.
 */
final class SyntaxTreeWalker {
  /** Receives each expression, statement and table reference once. */
  interface Visitor {
    /** Returns the node or its replacement. */
    Object visitNode(Object node, List<Operand> operands);

    /** Receives each reference to a view, a derived table or a {@code WITH} query. */
    void visitNestedQuery(QueryExpressionTable table);
  }

  /** References to an enclosing node. */
  private static final Set<String> PARENT_FIELDS =
      Set.of("select", "parentSelect", "columnResolver");

  private static final ClassValue<List<Field>> CHILD_FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> nodeClass) {
          return isNodeClass(nodeClass) || Expression.class.isAssignableFrom(nodeClass)
              ? H2Internals.getFields(nodeClass).values().stream()
                  .filter(field -> !field.getType().isPrimitive())
                  .filter(field -> !PARENT_FIELDS.contains(field.getName()))
                  .toList()
              : List.of();
        }
      };

  private final @Nullable Visitor visitor;
  private final IdentityHashMap<Object, Object> replacements = new IdentityHashMap<>();

  /** Without a visitor, it does not descend into expressions. */
  SyntaxTreeWalker(@Nullable Visitor visitor) {
    this.visitor = visitor;
  }

  static List<Operand> listOperands(Expression expression) {
    List<Operand> operands = new ArrayList<>();
    new SyntaxTreeWalker(null).walkFields(expression, operands);
    return operands;
  }

  /** Passes {@code root} and the nodes below it to {@code action}. */
  static void visitAll(Object root, Consumer<Object> action) {
    new SyntaxTreeWalker(
            new Visitor() {
              @Override
              public Object visitNode(Object node, List<Operand> operands) {
                action.accept(node);
                return node;
              }

              @Override
              public void visitNestedQuery(QueryExpressionTable table) {}
            })
        .walkNode(root);
  }

  void walkStatement(Prepared statement) {
    walkNode(statement);
  }

  private void walkFields(Object node, List<Operand> operands) {
    for (Field field : CHILD_FIELDS.get(node.getClass())) {
      walkReference(
          field.getName(),
          () -> H2Internals.readField(field, node),
          child -> H2Internals.writeField(field, node, child),
          operands);
    }
  }

  @SuppressWarnings("unchecked") // A replacement is an Expression, like the element it replaces.
  private void walkReference(
      String fieldName,
      Supplier<@Nullable Object> getter,
      Consumer<Object> setter,
      List<Operand> operands) {
    Object value = getter.get();
    if (value instanceof Object[] || value instanceof ArrayList) {
      List<Object> elements =
          value instanceof Object[] array ? Arrays.asList(array) : (List<Object>) value;
      for (int i = 0; i < elements.size(); i++) {
        int index = i;
        walkReference(
            fieldName, () -> elements.get(index), child -> elements.set(index, child), operands);
      }
    } else if (value instanceof Expression) {
      Object replacement = walkNode(value);
      if (replacement != value) {
        setter.accept(replacement);
      }
      operands.add(
          new Operand(
              fieldName, () -> (Expression) Objects.requireNonNull(getter.get()), setter::accept));
    } else if (value instanceof Prepared || value instanceof TableFilter) {
      walkNode(value);
    } else if (value instanceof QueryExpressionTable table && visitor != null) {
      visitor.visitNestedQuery(table);
    } else if (value != null
        && !CHILD_FIELDS.get(value.getClass()).isEmpty()
        && replacements.putIfAbsent(value, value) == null) {
      // The expressions of a part, such as a WHEN clause, are operands of its owner.
      walkFields(value, operands);
    }
  }

  private Object walkNode(Object node) {
    Object known = replacements.putIfAbsent(node, node);
    if (known != null || visitor == null) {
      return Objects.requireNonNullElse(known, node);
    }
    List<Operand> operands = new ArrayList<>();
    walkFields(node, operands);
    Object replacement = visitor.visitNode(node, operands);
    replacements.put(node, replacement);
    replacements.put(replacement, replacement);
    return replacement;
  }

  private static boolean isNodeClass(Class<?> type) {
    return type == TableFilter.class
        || (!type.isEnum()
            && (type.getName().startsWith("org.h2.expression.")
                || type.getName().startsWith("org.h2.command.query.")
                || type.getName().startsWith("org.h2.command.dml.")));
  }
}
