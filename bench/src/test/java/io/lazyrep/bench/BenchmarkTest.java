package io.lazyrep.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.bench.client.Parallel;
import io.lazyrep.bench.client.Target;
import io.lazyrep.bench.report.Anomaly;
import io.lazyrep.bench.report.BenchReport;
import io.lazyrep.bench.report.Json;
import io.lazyrep.bench.report.ReportFormatter;
import io.lazyrep.bench.report.StepResult;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine;

class BenchmarkTest {
  @RegisterExtension static final PlainPostgres POSTGRES = new PlainPostgres();

  private final BenchSettings settings = new BenchSettings();

  @BeforeEach
  void chooseSmallRun() {
    settings.scale = 1;
    settings.connections = 4;
    settings.loadConnections = 2;
    settings.warmupSeconds = 0;
    settings.durationSeconds = 2;
  }

  private BenchReport runBenchmark(Target target, BenchListener listener) throws Exception {
    return Benchmark.run(target, settings, listener);
  }

  private void loadData() throws Exception {
    settings.loadOnly = true;
    runBenchmark(POSTGRES.getTarget(), line -> {});
    settings.loadOnly = false;
    settings.skipLoad = true;
  }

  private List<String> findAnomalyKinds(BenchListener listener) throws Exception {
    return runBenchmark(POSTGRES.getTarget(), listener).anomalies().stream()
        .map(Anomaly::kind)
        .toList();
  }

  private static BenchListener executeBeforeFinalChecks(String sql) {
    return line -> {
      if (line.equals("checking the final state")) {
        POSTGRES.execute(sql);
      }
    };
  }

  private static String executeCommand(int expectedExitCode, List<String> arguments) {
    var output = new StringWriter();
    var errors = new StringWriter();
    int exitCode =
        new CommandLine(new BenchCommand())
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(arguments.toArray(String[]::new));
    assertThat(exitCode).as("%s%s", errors, output).isEqualTo(expectedExitCode);
    return (expectedExitCode == 2 ? errors : output).toString();
  }

  private static String executeOnSale(int expectedExitCode, String options) {
    var arguments =
        new ArrayList<>(
            List.of(("on-sale --warmup 0 --duration 2 --connections 4 " + options).split(" ", -1)));
    arguments.addAll(POSTGRES.getOptions());
    return executeCommand(expectedExitCode, arguments);
  }

  @ParameterizedTest
  @EnumSource(names = {"ON_SALE", "BEST_AVAILABLE", "COUNTER", "TRANSFERS"})
  void correctServerPassesTwiceOnTheSameData(Variant variant) throws Exception {
    settings.variant = variant;
    settings.scale = 3;
    settings.capacity = 100;
    settings.durationSeconds = 1;
    loadData();
    for (int run = 0; run < 2; run++) {
      BenchReport report = runBenchmark(POSTGRES.getTarget(), line -> {});
      assertThat(report.passed()).as(ReportFormatter.format(report)).isTrue();
    }
  }

  @Test
  void detectsHoldsThatAreAcknowledgedButNotStored() throws Exception {
    loadData();
    POSTGRES.createTrigger("BEFORE UPDATE ON seats", "NEW := OLD");
    assertThat(findAnomalyKinds(line -> {}))
        .contains("stale_read", "wrong_row_count", "wrong_held_seats");
  }

  @Test
  void detectsWrongPaymentsAndPrices() throws Exception {
    loadData();
    POSTGRES.createTrigger("BEFORE INSERT ON payments", "NEW.amount_cents := 1");
    POSTGRES.execute("UPDATE seats SET price_cents = 1");
    assertThat(findAnomalyKinds(line -> {})).containsExactly("wrong_answer", "wrong_receipt");
  }

  @Test
  void keepsNoConnectionDuringTheIdleTime() throws Exception {
    settings.rate = 200;
    settings.warmupSeconds = 1;
    settings.idleSeconds = 1;
    var lines = new ArrayList<String>();
    BenchReport report =
        runBenchmark(
            POSTGRES.getTarget(),
            line -> {
              lines.add(line);
              if (line.equals("idle for 1 s")) {
                POSTGRES.terminateConnections();
              }
            });
    assertThat(lines).containsSubsequence("idle for 1 s", "the traffic starts");
    assertThat(report.steps().get(0).errors().keySet()).isSubsetOf("40001", "timeout");
    assertThat(report.anomalies()).isEmpty();
  }

  @Test
  void searchRejectsARateAtWhichAReplicaLags() throws Exception {
    POSTGRES.execute(
        """
        CREATE SCHEMA lazyrep;
        CREATE TABLE lazyrep.nodes (id text, role text, lag_versions bigint);
        INSERT INTO lazyrep.nodes VALUES
          ('lazy', 'replica', 0), ('active', 'replica', 5), ('unreachable', 'replica', NULL),
          ('follower', 'certifier', 1000000)""");
    settings.variant = Variant.COUNTER;
    settings.searchGoodput = true;
    settings.limitMs = 100_000;
    settings.durationSeconds = 1;
    BenchReport report =
        runBenchmark(
            POSTGRES.getTarget(),
            line -> {
              if (line.startsWith("step 2:")) {
                POSTGRES.execute("UPDATE lazyrep.nodes SET lag_versions = 64001 WHERE id = 'lazy'");
              } else if (line.equals("waiting for the replicas to catch up")) {
                POSTGRES.execute("UPDATE lazyrep.nodes SET lag_versions = 0 WHERE id = 'lazy'");
              }
            });
    List<StepResult> steps = report.steps();
    assertThat(steps).extracting(StepResult::replicaLagVersions).startsWith(5L, 64_001L, 5L);
    assertThat(steps.get(2).offeredPerSecond()).isLessThan(steps.get(1).offeredPerSecond());
    assertThat(ReportFormatter.format(report))
        .contains("replica lag 64,001 versions, over the limit");
  }

  @Test
  void sweepRunsOneStepForEachRate() throws Exception {
    BenchReport report =
        Json.MAPPER.readValue(
            executeOnSale(0, "--variant counter --rate 100 --sweep 50,200 --json"),
            BenchReport.class);
    assertThat(report.steps())
        .extracting(StepResult::offeredPerSecond)
        .containsExactly(100.0, 50.0, 200.0);
    assertThat(report.steps()).extracting(StepResult::replicaLagVersions).containsOnlyNulls();
    assertThat(executeOnSale(2, "--sweep 50,0"))
        .contains("--sweep must be from 1 to 10000000, but is 0");
  }

  @Test
  void detectsLostOrders() throws Exception {
    assertThat(findAnomalyKinds(executeBeforeFinalChecks("TRUNCATE payments, orders")))
        .containsExactly("wrong_final_order", "wrong_sold_seats");
  }

  @Test
  void detectsPaidOrdersWithoutSeats() throws Exception {
    assertThat(
            findAnomalyKinds(
                executeBeforeFinalChecks("UPDATE seats SET status = 'free' WHERE status = 'sold'")))
        .containsExactly("wrong_sold_seats");
  }

  @Test
  void detectsReplicaDivergence() throws Exception {
    settings.durationSeconds = 1;
    assertThat(
            runBenchmark(
                    POSTGRES.getTarget().withVerifier(() -> List.of("seats differs")), line -> {})
                .anomalies())
        .containsExactly(new Anomaly("replica_divergence", 1, List.of("seats differs")));
  }

  @Test
  void detectsSeatsThatAreSoldTwice() throws Exception {
    settings.variant = Variant.BEST_AVAILABLE;
    settings.durationSeconds = 1;
    loadData();
    POSTGRES.createTrigger("BEFORE UPDATE ON seats", "NEW := OLD");
    assertThat(findAnomalyKinds(line -> {})).containsExactly("double_sale", "wrong_held_seats");
  }

  @Test
  void detectsUnsoldSeatsAndStopsWhenSoldOut() throws Exception {
    settings.variant = Variant.BEST_AVAILABLE;
    loadData();
    POSTGRES.execute(
        "UPDATE seats SET status = 'held', hold_id = 1 WHERE section_id > 1 OR seat_no > 10");
    BenchReport report =
        runBenchmark(
            POSTGRES.getTarget(),
            executeBeforeFinalChecks(
                "UPDATE seats SET status = 'free', hold_id = NULL WHERE section_id = 2"));
    assertThat(report.anomalies()).extracting(Anomaly::kind).containsExactly("unsold_seat");
    assertThat(report.invalidReasons()).singleElement().asString().contains("sold out");
  }

  @Test
  void detectsOversoldAndUndersoldCounter() throws Exception {
    settings.variant = Variant.COUNTER;
    settings.durationSeconds = 1;
    settings.capacity = 20;
    assertThat(findAnomalyKinds(executeBeforeFinalChecks("UPDATE bench_admissions SET sold = 21")))
        .containsExactly("oversold", "wrong_counter");
    assertThat(findAnomalyKinds(executeBeforeFinalChecks("UPDATE bench_admissions SET sold = 0")))
        .containsExactly("wrong_counter", "wrong_refusal");
  }

  @Test
  void lostUpdatesAtReadCommittedGiveExitCodeOne() {
    assertThat(
            executeOnSale(
                1, "--variant transfers --accounts 4 --isolation read-committed --simple-protocol"))
        .contains("wrong_balance: ", "wrong_total: ");
  }

  @Test
  void runThatChangesTooFewRowsIsInvalid() throws Exception {
    loadData();
    POSTGRES.execute("UPDATE seats SET status = 'held', hold_id = 1 WHERE section_id > 20");
    assertThat(runBenchmark(POSTGRES.getTarget(), line -> {}).invalidReasons())
        .singleElement()
        .asString()
        .contains("changed a row");
  }

  @Test
  void unknownOutcomesAreNotAnomalies() throws Exception {
    loadData();
    POSTGRES.createTrigger(
        "BEFORE UPDATE ON seats",
        "IF random() < 0.05 THEN PERFORM pg_terminate_backend(pg_backend_pid()); END IF");
    BenchReport report = runBenchmark(POSTGRES.getTarget(), line -> {});
    assertThat(report.steps().get(0).unknownOutcomes()).isPositive();
    assertThat(report.anomalies()).isEmpty();
  }

  @Test
  void failsOverFromAnAddressThatNeverAnswers() throws Exception {
    loadData();
    Target direct = POSTGRES.getTarget();
    try (var silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      Target target =
          Target.of(
              List.of("127.0.0.1:" + silent.getLocalPort(), direct.hosts().get(0)),
              direct.database(),
              direct.user(),
              direct.password());
      assertThat(
              runBenchmark(target.withResponseTimeout(Duration.ofSeconds(2)), line -> {}).passed())
          .isTrue();
    }
  }

  @Test
  void blockedUpdatesTimeOutWithoutFailingReads() throws Exception {
    settings.rate = 200;
    settings.timeoutSeconds = 1;
    loadData();
    POSTGRES.createTrigger(
        "BEFORE UPDATE ON seats", "PERFORM pg_sleep(4); RAISE EXCEPTION 'blocked'");
    StepResult step =
        runBenchmark(POSTGRES.getTarget().withResponseTimeout(Duration.ofSeconds(3)), line -> {})
            .steps()
            .get(0);
    assertThat(step.errors()).containsKeys("08006", "timeout");
    assertThat(step.failed()).isEqualTo(step.updates().count());
    assertThat(step.reads().count()).isBetween(220L, 420L);
    assertThat(step.updates().p50Ms())
        .as("latency counts from the intended start")
        .isGreaterThan(1000);
  }

  @Test
  void mergesTheReportsOfSimultaneousDrivers(@TempDir Path directory) throws Exception {
    loadData();
    List<Path> files = List.of(directory.resolve("1.json"), directory.resolve("2.json"));
    String[] outputs = new String[2];
    Parallel.runThreads(
        2,
        index ->
            outputs[index] =
                executeOnSale(
                    0,
                    "--skip-load --json --rate 300 --active-connections 3 --idle-connections 3 --driver-index "
                        + (index + 1)));
    long readCount = 0;
    for (int index = 0; index < 2; index++) {
      Files.writeString(files.get(index), outputs[index]);
      readCount +=
          Json.MAPPER.readValue(outputs[index], BenchReport.class).steps().get(0).reads().count();
    }
    BenchReport merged =
        Json.MAPPER.readValue(
            executeCommand(
                0, List.of("merge", "--json", files.get(0).toString(), files.get(1).toString())),
            BenchReport.class);
    assertThat(merged.steps().get(0).reads().count()).isPositive().isEqualTo(readCount);
    assertThat(merged.steps().get(0).offeredPerSecond()).isEqualTo(600);
  }

  @Test
  void mergeNamesAFileThatIsNoReport(@TempDir Path directory) throws Exception {
    for (String content : List.of("", "null", "{}", "{\"steps\": [")) {
      Path file = Files.writeString(directory.resolve("1.json"), content);
      assertThat(executeCommand(2, List.of("merge", file.toString())))
          .contains(file + " is not a report");
    }
  }

  @Test
  void refusesToDropAnApplicationsTable() {
    POSTGRES.execute("CREATE TABLE orders AS SELECT 1 AS id");
    assertThat(executeOnSale(2, "--scale 1")).contains("did not create table orders");
    assertThat(executeOnSale(2, "--skip-load")).contains("needs a complete earlier load");
    assertThat(executeOnSale(2, "--scale 0"))
        .contains("--scale must be from 1 to 100000, but is 0");
  }
}
