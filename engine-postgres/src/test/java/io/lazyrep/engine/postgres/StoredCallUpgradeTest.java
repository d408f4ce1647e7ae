package io.lazyrep.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Expressions that were stored before the agent replaced a built-in function. */
class StoredCallUpgradeTest {
  @RegisterExtension static final ReplicaPair PAIR = new ReplicaPair();

  private static final String LIST_EXPRESSIONS =
      """
      SELECT pg_get_expr(typdefaultbin, 0) FROM pg_type WHERE typname = 'transaction_id'
      UNION ALL SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'audit'::regclass
      UNION ALL SELECT pg_get_ruledef(oid) FROM pg_rewrite WHERE ev_class = 'own_changes'::regclass
      UNION ALL SELECT pg_get_function_sqlbody('get_id'::regproc)
      UNION ALL SELECT qual FROM pg_policies
      """;

  @Test
  void callsReplacementsAfterStart() {
    // The renamed functions have the object ids that format 1 stored for the original names.
    PAIR.commit(
        "CREATE DOMAIN transaction_id AS bigint DEFAULT lazyrep_txid_current()",
        "CREATE TABLE audit (id bigint DEFAULT lazyrep_txid_current())",
        "CREATE TABLE stamps (id transaction_id)",
        "CREATE VIEW own_changes AS SELECT id FROM audit WHERE id = lazyrep_txid_current()",
        "CREATE RULE add_row AS ON INSERT TO own_changes"
            + " DO INSTEAD INSERT INTO audit VALUES (lazyrep_txid_current_if_assigned())",
        "CREATE FUNCTION get_id() RETURNS xid8 RETURN lazyrep_pg_current_xact_id()",
        "CREATE POLICY own_rows ON audit USING (id = lazyrep_txid_current())");
    List<String> stored = PAIR.queryRows(LIST_EXPRESSIONS);
    assertThat(stored).hasSize(6).allMatch(expression -> expression.contains("lazyrep_"));
    String triggerQuery =
        "SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgrelid = 'audit'::regclass ORDER BY 1";
    List<String> triggers = PAIR.queryRows(triggerQuery);

    PAIR.first.reopenDatabase();
    PAIR.second.reopenDatabase();

    assertThat(PAIR.queryRows(LIST_EXPRESSIONS))
        .containsExactlyInAnyOrderElementsOf(
            stored.stream().map(expression -> expression.replace("lazyrep_", "")).toList());
    // This setting holds the id that the cluster has given the transaction.
    PAIR.first.execute(
        "BEGIN; SET LOCAL lazyrep_internal.transaction_id = 1099511627777;"
            + " INSERT INTO audit DEFAULT VALUES; INSERT INTO own_changes VALUES (0); INSERT INTO stamps DEFAULT VALUES");
    assertThat(PAIR.first.queryRows("SELECT id, get_id(), (TABLE stamps) FROM own_changes"))
        .hasSize(2)
        .containsOnly("1099511627777|1099511627777|1099511627777");
    PAIR.first.execute("ROLLBACK");
    // The agent's own expressions keep the original functions.
    assertThat(PAIR.queryRows(triggerQuery)).isNotEmpty().isEqualTo(triggers);
    PAIR.commit("INSERT INTO audit VALUES (1)");
    assertThat(PAIR.queryRows("TABLE audit")).containsExactly("1");
  }
}
