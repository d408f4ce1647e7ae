package io.lazyrep.engine.h2.dialect;

import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.scope.ScopeKey;
import io.lazyrep.engine.h2.storage.Catalog;
import io.lazyrep.engine.h2.storage.StoredTable;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.h2.expression.ExpressionVisitor;
import org.h2.schema.Schema;
import org.h2.table.Column;
import org.h2.table.Table;
import org.h2.table.TableView;

/**
 * Finds the tables that a statement can touch. H2's dependencies omit tables that constant folding
 * removed, so they vary with literals. Here, every identifier that names a relation counts.
 */
public final class TableSetAnalyzer {
  private static final List<String> QUERY_WORDS = List.of("select", "table", "values");

  private TableSetAnalyzer() {}

  public static Analysis analyzeStatement(NameScope scope, List<Token> tokens, Plan plan) {
    if (!(plan instanceof QueryPlan || plan instanceof DmlPlan)
        || tokens.stream()
            .anyMatch(token -> token.isIdentifier() && token.value().equals("set_config"))) {
      return Analysis.UNKNOWN;
    }
    Set<Table> relations = new HashSet<>();
    addNamedRelations(scope, tokens, relations);
    if (plan instanceof DmlPlan dml) {
      relations.addAll(Catalog.findTablesReachedByWrite(dml.getTable()));
    }
    List<String> tables =
        relations.stream()
            .filter(StoredTable.class::isInstance)
            .map(table -> ((StoredTable) table).getQualifiedName())
            .sorted()
            .toList();
    boolean isPlainRead = plan instanceof QueryPlan query && !query.hasSideEffects();
    boolean isDeterministic =
        isPlainRead
            && !tables.isEmpty()
            && tables.size() == relations.size()
            && !ExpressionTranslator.isMutable(tokens);
    boolean isGroupable =
        plan instanceof DmlPlan
            && tables.size() == relations.size()
            && isGroupable(tokens, relations);
    return new Analysis(
        tables,
        isPlainRead,
        isDeterministic,
        isGroupable,
        listScopeKeys(tokens, plan),
        isDeterministic || isGroupable,
        isPlainRead || isGroupable,
        null);
  }

  /** Only an insertion and the word DEFAULT evaluate the defaults of columns. */
  private static boolean isGroupable(List<Token> tokens, Set<Table> relations) {
    boolean usesDefaults =
        tokens.stream().anyMatch(token -> token.isWord("insert") || token.isWord("default"));
    return !ExpressionTranslator.isMutable(tokens)
        && !(usesDefaults
            && relations.stream()
                .flatMap(table -> Arrays.stream(table.getColumns()))
                .map(Column::getDefaultExpression)
                .anyMatch(
                    value ->
                        value != null
                            && !value.isEverything(ExpressionVisitor.DETERMINISTIC_VISITOR)));
  }

  private static List<ScopeKey> listScopeKeys(List<Token> tokens, Plan plan) {
    if (tokens.stream().skip(1).anyMatch(token -> QUERY_WORDS.stream().anyMatch(token::isWord))) {
      return List.of();
    } else if (plan instanceof DmlPlan dml) {
      return dml.isRowLocalUpdate() ? dml.getTable().getScopeKeys() : List.of();
    }
    QueryPlan query = (QueryPlan) plan;
    StoredTable table = query.hasSideEffects() ? null : query.findOnlyTable();
    return table == null ? List.of() : table.getScopeKeys();
  }

  private static void addNamedRelations(NameScope scope, List<Token> tokens, Set<Table> relations) {
    Set<String> names =
        tokens.stream().filter(Token::isIdentifier).map(Token::value).collect(Collectors.toSet());
    for (Schema schema : scope.session().getDatabase().getAllSchemasNoMeta()) {
      for (String name : names) {
        Table relation = schema.findTableOrView(scope.session(), name);
        if (relation != null && relations.add(relation) && relation instanceof TableView view) {
          addNamedRelations(scope, SqlLexer.tokenize(view.getQuerySQL()), relations);
        }
      }
    }
  }
}
