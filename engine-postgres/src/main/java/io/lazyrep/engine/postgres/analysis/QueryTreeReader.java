package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.core.execution.Statement;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.pgwire.ErrorFields;
import io.lazyrep.pgwire.WireFormat;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Has the server parse and rewrite a statement without running it. Parsing can call user code, so
 * this needs a connection of the client's own role, inside a transaction that is rolled back.
 */
final class QueryTreeReader {
  private static final String LIST_SEARCHED_SCHEMAS =
      "SELECT pg_catalog.convert_to(pg_catalog.unnest(pg_catalog.current_schemas(true)), 'UTF8')";

  private QueryTreeReader() {}

  /** Completes with the tree, or fails with {@link PostgresException}. The caller rolls back. */
  static CompletableFuture<QueryTree> readTree(BackendConnection connection, Statement statement) {
    QueryTree tree = new QueryTree();
    List<String> treeTexts = new ArrayList<>();
    connection.setNoticeListener(
        message -> {
          Map<Character, String> fields =
              ErrorFields.read(message.skipBytes(WireFormat.HEADER_BYTES)).fields();
          // A message with a context comes from a function that the parser called.
          if ("elog_node_display".equals(fields.get('R')) && !fields.containsKey('W')) {
            treeTexts.add(fields.getOrDefault('D', ""));
          }
        });
    connection.enqueue("BEGIN READ ONLY");
    connection
        .enqueue(LIST_SEARCHED_SCHEMAS)
        .thenAccept(
            result ->
                result
                    .rows()
                    .forEach(
                        row ->
                            tree.searchPath.add(
                                new String(row.getBytes(0), StandardCharsets.UTF_8))));
    connection.enqueue("SELECT pg_catalog.lazyrep_report_query_trees()").thenRun(treeTexts::clear);
    connection.writeParse("", statement.text(), statement.parameterTypes(), ReplyHandler.IGNORE);
    return connection
        .sync()
        .thenApply(
            ignored -> {
              treeTexts.forEach(tree::scan);
              String treeText = String.join(" ", treeTexts);
              tree.draw = SequenceDraw.find(treeText);
              tree.nextvalOids.addAll(SequenceDraw.listNextvalOids(treeText));
              tree.hasUnknownPart |= treeTexts.isEmpty();
              statement.parameterTypes().stream()
                  .map(Integer::toUnsignedLong)
                  .filter(oid -> oid >= QueryTree.FIRST_USER_OID)
                  .forEach(tree.userTypes::add);
              return tree;
            });
  }
}
