package io.lazyrep.engine.h2.dialect;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import org.h2.expression.Expression;
import org.h2.expression.ValueExpression;
import org.h2.table.QueryExpressionTable;
import org.h2.table.TableFilter;
import org.h2.table.TableView;
import org.jspecify.annotations.Nullable;

/**
 * Visits the nodes of a parsed H2 statement, children first. H2's own visitor cannot replace nodes
 * and has no callback, so this one follows the nodes' fields.
 */
final class SyntaxTreeWalker {
  /** Receives each node once. */
  interface Visitor {
    /**
     * Returns the node or its replacement.
     *
     * @param children the expressions that the node refers to directly
     * @param isReplaceable false inside a derived table, which H2 executes from its SQL text
     */
    Object visitNode(Object node, List<Expression> children, boolean isReplaceable);
  }

  private static final ClassValue<List<Field>> CHILD_FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> nodeClass) {
          List<Field> fields = new ArrayList<>();
          for (Class<?> type = nodeClass;
              type != null && isNodeClass(type);
              type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
              if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
                field.setAccessible(true);
                fields.add(field);
              }
            }
          }
          return fields;
        }
      };

  private final Visitor visitor;
  private final IdentityHashMap<Object, Object> replacements = new IdentityHashMap<>();

  SyntaxTreeWalker(Visitor visitor) {
    this.visitor = visitor;
  }

  void walkStatement(Object statement, boolean isReplaceable) {
    walkValue(statement, new ArrayList<>(), isReplaceable);
  }

  @SuppressWarnings("unchecked") // A replacement is an Expression, like the element it replaces.
  private @Nullable Object walkValue(
      @Nullable Object value, List<Expression> siblings, boolean isReplaceable) {
    if (value instanceof Object[] array) {
      walkElements(Arrays.asList(array), siblings, isReplaceable);
    } else if (value instanceof ArrayList<?> list) {
      walkElements((List<Object>) list, siblings, isReplaceable);
    } else if (value instanceof QueryExpressionTable table) {
      // A view was checked when it was created.
      if (!(table instanceof TableView)) {
        walkValue(table.getQuery(), new ArrayList<>(), false);
      }
    } else if (value != null) {
      Object result =
          value instanceof ValueExpression || CHILD_FIELDS.get(value.getClass()).isEmpty()
              ? value
              : walkNode(value, isReplaceable);
      if (result instanceof Expression expression) {
        siblings.add(expression);
      }
      return result;
    }
    return value;
  }

  private void walkElements(
      List<Object> elements, List<Expression> siblings, boolean isReplaceable) {
    for (int i = 0; i < elements.size(); i++) {
      Object replacement = walkValue(elements.get(i), siblings, isReplaceable);
      if (replacement != null && replacement != elements.get(i)) {
        elements.set(i, replacement);
      }
    }
  }

  private Object walkNode(Object node, boolean isReplaceable) {
    Object known = replacements.putIfAbsent(node, node);
    if (known != null) {
      return known;
    }
    List<Expression> children = new ArrayList<>();
    for (Field field : CHILD_FIELDS.get(node.getClass())) {
      Object child = H2Internals.readField(field, node);
      Object replacement = walkValue(child, children, isReplaceable);
      if (replacement != null && replacement != child) {
        H2Internals.writeField(field, node, replacement);
      }
    }
    Object replacement = visitor.visitNode(node, children, isReplaceable);
    replacements.put(node, replacement);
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
