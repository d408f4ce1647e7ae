package io.lazyrep.engine.postgres.importer;

import io.lazyrep.engine.postgres.server.ClientPrograms;
import io.lazyrep.sql.SqlText;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** Refreshes the materialized views of a {@link StagingDatabase}. The methods block. */
public final class MaterializedViews {
  private final ClientPrograms programs;

  MaterializedViews(ClientPrograms programs) {
    this.programs = programs;
  }

  /** Returns their SQL names. A view follows those that its query names. */
  public List<String> listViews() throws IOException {
    try (PsqlSession session = new PsqlSession(programs)) {
      return session.queryColumn(
          """
          WITH RECURSIVE inputs (view_id, input_id) AS (
            SELECT oid, oid FROM lazyrep_internal.user_relations WHERE relkind = 'm'
            UNION SELECT view_id, refobjid FROM inputs JOIN pg_rewrite r ON ev_class = input_id AND ev_type = '1'
              JOIN pg_depend ON classid = r.tableoid AND objid = r.oid AND refclassid = 'pg_class'::regclass)
          SELECT view_id::regclass::text FROM inputs GROUP BY view_id ORDER BY count(*), inputs.view_id""");
    }
  }

  /**
   * Runs the query of {@code view} with the database's defaults, and captures nothing. Returns the
   * SQL names of the materialized views that it has used, including those that a function reads.
   */
  public List<String> refreshView(String view) throws IOException {
    try (PsqlSession session = new PsqlSession(programs)) {
      session.executeScript(
          "BEGIN; SELECT %s AS view_name \\gset\n%s"
              .formatted(SqlText.quoteLiteral(view), PsqlSession.readScript("refresh-view.sql")));
      session.executeScript(PsqlSession.formatSettings());
      List<String> inputs =
          session.queryColumn(
              """
              SELECT oid::regclass::text FROM pg_class c
              -- An exception handler releases its locks, but keeps the counts of its scans.
              WHERE relkind = 'm' AND (oid IN (SELECT relation FROM pg_locks)
                OR pg_stat_get_xact_numscans(oid) > 0 OR EXISTS (
                  SELECT FROM pg_index WHERE indrelid = c.oid AND pg_stat_get_xact_numscans(indexrelid) > 0))""");
      session.executeScript("COMMIT");
      return inputs;
    }
  }

  /**
   * Refreshes the unpopulated {@code views}, each after those that it reads. pg_restore would use
   * the order of pg_depend, which omits what a function reads.
   */
  void populateViews(Set<String> views) throws IOException {
    List<String> staleViews = new ArrayList<>(listViews());
    staleViews.retainAll(views);
    try (PsqlSession session = new PsqlSession(programs)) {
      // An empty input shows as a scan. The error for an unpopulated one could be caught.
      for (String view : staleViews) {
        session.executeScript(
            "UPDATE pg_class SET relispopulated = true WHERE oid = %s::regclass"
                .formatted(SqlText.quoteLiteral(view)));
      }
    }
    while (!staleViews.isEmpty()) {
      int previousCount = staleViews.size();
      IOException firstFailure = null;
      for (String view : List.copyOf(staleViews)) {
        try {
          List<String> inputs = new ArrayList<>(refreshView(view));
          inputs.remove(view);
          if (Collections.disjoint(inputs, staleViews)) {
            staleViews.remove(view);
          }
        } catch (IOException failure) {
          // An input that is still empty can be the cause.
          firstFailure = firstFailure == null ? failure : firstFailure;
        }
      }
      if (staleViews.size() == previousCount) {
        if (firstFailure != null) {
          throw firstFailure;
        }
        // Views that read each other have no right order.
        staleViews.remove(0);
      }
    }
  }
}
