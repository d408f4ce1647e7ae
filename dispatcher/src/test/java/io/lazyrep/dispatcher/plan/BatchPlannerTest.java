package io.lazyrep.dispatcher.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchPlannerTest {
  private static final TableSet SEATS = TableSet.of("public.seats");
  private static final Analysis READ = new Analysis(SEATS.names(), true);
  private static final Analysis WRITE = new Analysis(SEATS.names(), false, false, true, List.of());
  private static final Analysis WRITE_WITH_SEQUENCE = new Analysis(SEATS.names(), false);

  @Test
  void aStatementAtReadCommittedNeedsABarrierOnlyForWhatIsNotLeased() {
    BatchPlan write = planReadCommitted("UPDATE seats SET a = 1", WRITE, BatchPlan.EMPTY, false);

    assertThat(write.leasedTables()).isEqualTo(SEATS);
    assertThat(write.needsBarrier()).isFalse();
    assertThat(planReadCommitted("TABLE seats", READ, write, false).needsBarrier()).isFalse();
    assertThat(planReadCommitted("TABLE seats", READ, BatchPlan.EMPTY, false).needsBarrier())
        .isTrue();
    assertThat(
            planReadCommitted("INSERT INTO seats DEFAULT VALUES", WRITE_WITH_SEQUENCE, write, false)
                .needsBarrier())
        .as("setval waits for the caches of all replicas")
        .isFalse();
  }

  @Test
  void anAutocommitReadAtReadCommittedRunsAnywhere() {
    assertThat(planReadCommitted("TABLE seats", READ, BatchPlan.EMPTY, true).needsHome()).isFalse();
    assertThat(
            planReadCommitted("TABLE pg_class", Analysis.UNKNOWN, BatchPlan.EMPTY, true)
                .needsHome())
        .isFalse();
    assertThat(
            planReadCommitted("SELECT sell()", Analysis.UNKNOWN, BatchPlan.EMPTY, true)
                .leasedTables())
        .isEqualTo(TableSet.ALL);
  }

  @Test
  void aCommitHasTheFootprintOfItsTransaction() {
    BatchPlan earlier =
        planReadCommitted("SELECT sell()", Analysis.UNKNOWN, BatchPlan.EMPTY, false);

    BatchPlan commit =
        BatchPlanner.planBatch(
            new BatchPlanner.BatchFacts(List.of(), false, true, true),
            describeTransaction(earlier, true, false));

    assertThat(commit.accessedTables()).isEqualTo(TableSet.ALL);
    assertThat(commit.isMultiSnapshot()).isTrue();
  }

  @Test
  void aReadOnlyTransactionGoesHomeOnlyForALockThatStopsWriters() {
    BatchPlanner.TransactionFacts readOnly = describeTransaction(BatchPlan.EMPTY, false, true);

    assertThat(plan("SELECT report()", Analysis.UNKNOWN, readOnly, false).needsHome()).isFalse();
    assertThat(
            plan("LOCK seats IN ACCESS SHARE MODE", Analysis.UNKNOWN, readOnly, false).needsHome())
        .isFalse();
    assertThat(plan("LOCK seats IN SHARE MODE", Analysis.UNKNOWN, readOnly, false).needsHome())
        .isTrue();
  }

  private static BatchPlan planReadCommitted(
      String text, Analysis analysis, BatchPlan earlier, boolean finish) {
    return plan(text, analysis, describeTransaction(earlier, true, false), finish);
  }

  private static BatchPlanner.TransactionFacts describeTransaction(
      BatchPlan earlier, boolean isReadCommitted, boolean isReadOnly) {
    return new BatchPlanner.TransactionFacts(
        earlier, isReadCommitted, isReadOnly, true, false, TableSet.NONE);
  }

  private static BatchPlan plan(
      String text, Analysis analysis, BatchPlanner.TransactionFacts transaction, boolean finish) {
    ParsedStatement statement = ParsedStatement.parse(Statement.of(text));
    return BatchPlanner.planBatch(
        new BatchPlanner.BatchFacts(
            List.of(new BatchPlanner.StatementFacts(statement, analysis, false, TableSet.ALL)),
            false,
            finish,
            finish),
        transaction);
  }
}
