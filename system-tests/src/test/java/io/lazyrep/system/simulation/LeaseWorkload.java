package io.lazyrep.system.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.replica.engine.Engine;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Sells the only ticket of each show under its row lock, beside the {@link ListWorkload} at both
 * isolation levels. Periods without READ COMMITTED let the leases expire.
 */
final class LeaseWorkload implements Scenario.Workload {
  private static final String READ_COMMITTED = "BEGIN ISOLATION LEVEL READ COMMITTED";
  private static final String SNAPSHOT_ISOLATION = "BEGIN";
  private static final Duration HOLDER_TIMEOUT = Duration.ofMillis(100);
  private static final Duration LOCKING_PERIOD = Duration.ofSeconds(3);
  private static final Duration CYCLE = Duration.ofSeconds(9);
  private static final int ATTEMPTS_PER_SHOW = 3;

  /** A sale that the holder of a show's lock runs on another connection. */
  private record PartnerSale(int show, String ticket, Runnable onAcknowledgement) {}

  private final Random random;
  private final ListWorkload lists;
  private final Deque<PartnerSale> partnerSales = new ArrayDeque<>();

  /** The tickets of which a show may have only one. */
  private final Set<String> lockedTickets = new HashSet<>();

  private final Set<Integer> soldShows = new HashSet<>();
  private final Map<String, Integer> acknowledgedShowsByTicket = new TreeMap<>();
  private int attemptCount;
  private boolean isStopped;

  LeaseWorkload(Random random) {
    this.random = random;
    lists = new ListWorkload(random, Map.of());
  }

  @Override
  public EngineKind getEngineKind() {
    return EngineKind.POSTGRES;
  }

  @Override
  public Engine createEngine(Scheduler scheduler, Random engineRandom, ListEngine.Disk disk) {
    return new LockingEngine(scheduler, engineRandom, disk, true);
  }

  @Override
  public int getCommitCount() {
    return lists.getCommitCount();
  }

  @Override
  public void stop() {
    isStopped = true;
  }

  @Override
  public void runSession(Scheduler scheduler, SimulatedClient client) {
    if (isStopped) {
      return;
    }
    boolean isLocking = scheduler.getNanoTime() % CYCLE.toNanos() < LOCKING_PERIOD.toNanos();
    Runnable next =
        () ->
            scheduler.schedule(
                Duration.ofMillis(random.nextInt(isLocking ? 6 : 120)),
                () -> runSession(scheduler, client));
    PartnerSale partnerSale = partnerSales.poll();
    if (partnerSale != null) {
      sellAsPartner(client, partnerSale, next);
      return;
    }
    switch (isLocking ? random.nextInt(8) : 0) {
      case 0, 1 -> lists.runTransaction(client, next);
      case 2, 3 -> lists.runAtLevel(client, READ_COMMITTED, next);
      case 4 -> readTickets(client, next);
      default -> sellTicket(scheduler, client, next);
    }
  }

  private void readTickets(SimulatedClient client, Runnable next) {
    int show = attemptCount / ATTEMPTS_PER_SHOW - random.nextInt(2);
    queryTickets(
        client, formatRead(Math.max(0, show)), Math.max(0, show), next, tickets -> next.run());
  }

  /**
   * One server also sells twice if a seller at snapshot isolation waits for a holder that writes
   * nothing, so these two never share a show.
   */
  private void sellTicket(Scheduler scheduler, SimulatedClient client, Runnable next) {
    int show = attemptCount / ATTEMPTS_PER_SHOW;
    String ticket = "t" + ++attemptCount;
    int kind = random.nextInt(4);
    if (kind >= 2 && show % 2 == 0) {
      holdLock(scheduler, client, show, ticket, next);
      return;
    }
    lockedTickets.add(ticket);
    Runnable commit = () -> runQuery(client, "COMMIT", next, value -> next.run());
    Runnable commitSale =
        () ->
            runQuery(
                client,
                "COMMIT",
                next,
                value -> {
                  recordAcknowledgement(show, ticket);
                  next.run();
                });
    if (kind == 1) {
      runQuery(
          client,
          READ_COMMITTED,
          next,
          begun ->
              runQuery(
                  client,
                  LockingStatement.formatLock(show),
                  next,
                  locked ->
                      queryTickets(
                          client,
                          formatRead(show),
                          show,
                          next,
                          tickets -> {
                            if (tickets.isEmpty()) {
                              runQuery(
                                  client,
                                  LockingStatement.formatInsert(show, ticket),
                                  next,
                                  inserted -> commitSale.run());
                            } else {
                              commit.run();
                            }
                          })));
    } else {
      runQuery(
          client,
          kind == 0 ? READ_COMMITTED : SNAPSHOT_ISOLATION,
          next,
          begun ->
              queryTickets(
                  client,
                  LockingStatement.formatSale(show, ticket),
                  show,
                  next,
                  tickets -> (tickets.isEmpty() ? commitSale : commit).run()));
    }
  }

  /** The partner's sale counts as locked only if the holder's {@code ROLLBACK} reports no loss. */
  private void holdLock(
      Scheduler scheduler, SimulatedClient client, int show, String ticket, Runnable next) {
    Set<String> acknowledged = new HashSet<>();
    Runnable rollBack =
        createOnce(
            () -> {
              Set<String> ticketsUnderLock = Set.copyOf(acknowledged);
              runQuery(
                  client,
                  "ROLLBACK",
                  next,
                  value -> {
                    lockedTickets.addAll(ticketsUnderLock);
                    next.run();
                  });
            });
    runQuery(
        client,
        random.nextBoolean() ? READ_COMMITTED : SNAPSHOT_ISOLATION,
        next,
        begun ->
            runQuery(
                client,
                LockingStatement.formatLock(show),
                next,
                locked -> {
                  partnerSales.add(
                      new PartnerSale(
                          show,
                          ticket,
                          () -> {
                            acknowledged.add(ticket);
                            scheduler.execute(rollBack);
                          }));
                  scheduler.schedule(HOLDER_TIMEOUT, rollBack);
                }));
  }

  private static Runnable createOnce(Runnable task) {
    Deque<Runnable> remaining = new ArrayDeque<>(List.of(task));
    return () -> {
      if (!remaining.isEmpty()) {
        remaining.remove().run();
      }
    };
  }

  private void sellAsPartner(SimulatedClient client, PartnerSale sale, Runnable next) {
    int show = sale.show();
    queryTickets(
        client,
        formatRead(show),
        show,
        next,
        tickets -> {
          if (!tickets.isEmpty()) {
            next.run();
            return;
          }
          runQuery(
              client,
              LockingStatement.formatInsert(show, sale.ticket()),
              next,
              inserted -> {
                recordAcknowledgement(show, sale.ticket());
                sale.onAcknowledgement().run();
                next.run();
              });
        });
  }

  /** {@code text} must be at READ COMMITTED, or the first query of its transaction. */
  private void queryTickets(
      SimulatedClient client, String text, int show, Runnable next, Consumer<String> onTickets) {
    boolean wasSold = soldShows.contains(show);
    runQuery(
        client,
        text,
        next,
        tickets -> {
          assertThat(wasSold && tickets.isEmpty()).as("the read of %s is fresh", text).isFalse();
          if (!tickets.isEmpty()) {
            soldShows.add(show);
          }
          onTickets.accept(tickets);
        });
  }

  private void recordAcknowledgement(int show, String ticket) {
    soldShows.add(show);
    acknowledgedShowsByTicket.put(ticket, show);
  }

  /** After an error it rolls back, and runs {@code next}. */
  private static void runQuery(
      SimulatedClient client, String text, Runnable next, Consumer<String> onValue) {
    client.sendQuery(
        text,
        result -> {
          if (result.sqlState().isEmpty()) {
            onValue.accept(result.value());
          } else {
            assertThat(result.sqlState()).as(text).isIn("40001", "57P03", "08007");
            client.sendQuery("ROLLBACK", rolledBack -> next.run());
          }
        });
  }

  private static String formatRead(int show) {
    return ListStatement.formatRead("tickets " + show);
  }

  @Override
  public void checkFinalLists(Map<String, String> finalLists) {
    lists.checkFinalLists(finalLists);
    for (int show = 0; show <= attemptCount / ATTEMPTS_PER_SHOW; show++) {
      assertThat(ListWorkload.splitList(LockingEngine.readList(finalLists, "tickets " + show)))
          .as("the tickets that show %d has sold under its lock", show)
          .filteredOn(lockedTickets::contains)
          .hasSizeLessThan(2);
    }
    assertThat(acknowledgedShowsByTicket).isNotEmpty();
    acknowledgedShowsByTicket.forEach(
        (ticket, show) -> assertThat(finalLists).containsKey("tickets " + show + "/" + ticket));
  }
}
