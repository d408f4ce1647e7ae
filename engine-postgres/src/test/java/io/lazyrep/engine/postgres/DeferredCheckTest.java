package io.lazyrep.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Triggers that a deferred trigger defers again run before the commit, as on one server. */
class DeferredCheckTest {
  @RegisterExtension static final ReplicaPair PAIR = new ReplicaPair();

  private static final String CREATE_TRIGGER =
      "CREATE CONSTRAINT TRIGGER count_down AFTER INSERT ON steps DEFERRABLE"
          + " FOR EACH ROW EXECUTE FUNCTION count_down()";

  @BeforeEach
  void createSchema() {
    PAIR.commit(
        "CREATE TABLE results (n int UNIQUE DEFERRABLE)",
        """
        CREATE FUNCTION count_down() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          SET CONSTRAINTS ALL DEFERRED;
          IF NEW.n > 0 THEN INSERT INTO steps VALUES (NEW.n - 1);
          ELSE INSERT INTO results VALUES (0); END IF;
          RETURN NULL;
        END $$""");
  }

  @Test
  void runsEveryTriggerOfAChain() {
    PAIR.commit("CREATE TABLE steps (n int)", CREATE_TRIGGER);
    PAIR.commit("INSERT INTO steps VALUES (5)");
    assertThat(PAIR.queryRows("TABLE results")).containsExactly("0");
    assertThat(PAIR.getSqlState("INSERT INTO steps VALUES (5)")).isEqualTo("23505");
  }

  @Test
  void followsAChainThroughATemporaryTable() {
    PAIR.commit("CREATE TEMP TABLE steps (n int)", CREATE_TRIGGER, "INSERT INTO steps VALUES (5)");
    assertThat(PAIR.queryRows("TABLE results")).containsExactly("0");
  }
}
