package io.lazyrep.system.applications;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.system.support.TestCluster;
import jakarta.persistence.*;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.hibernate.Session;
import org.hibernate.SessionFactory;
import org.hibernate.cfg.Configuration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;

class HibernateTest {
  @RegisterExtension static final ApplicationCluster CLUSTER = new ApplicationCluster();

  @Entity(name = "Concert")
  static class Concert {
    @Id
    @GeneratedValue(strategy = GenerationType.IDENTITY)
    Long id;

    @Version int version;

    @Column(unique = true)
    String title;

    int soldCount;

    @OneToMany(mappedBy = "concert", cascade = CascadeType.ALL, orphanRemoval = true)
    List<Ticket> tickets = new ArrayList<>();
  }

  @Entity(name = "Ticket")
  static class Ticket {
    /** Hibernate's default: one {@code nextval} reserves 50 ids. */
    @Id @GeneratedValue Long id;

    @ManyToOne(optional = false)
    Concert concert;

    int seatNumber;
  }

  @Test
  void createsValidatesAndQueriesSchemaThroughTwoDispatchers() {
    try (SessionFactory first = createFactory(1, "create");
        SessionFactory second = createFactory(2, "validate")) {
      long firstId = persistConcert(first, "first", 120);
      persistConcert(second, "second", 120);

      second.inTransaction(
          session ->
              session
                  .find(Concert.class, firstId)
                  .tickets
                  .removeIf(ticket -> ticket.seatNumber >= 20));
      first.inTransaction(
          session ->
              session
                  .createMutationQuery("update Ticket set seatNumber = seatNumber + 1")
                  .executeUpdate());

      List<Object[]> totals =
          second.fromTransaction(
              session ->
                  session
                      .createSelectionQuery(
                          "select c.title, count(t), max(t.seatNumber) from Concert c join c.tickets t group by c.title order by c.title",
                          Object[].class)
                      .getResultList());
      assertThat(totals)
          .containsExactly(new Object[] {"first", 20L, 20}, new Object[] {"second", 120L, 120});
    }
  }

  @ParameterizedTest
  @org.junit.jupiter.params.provider.EnumSource(names = {"OPTIMISTIC", "PESSIMISTIC_WRITE"})
  void losesNoConcurrentUpdate(LockModeType lockMode) throws Exception {
    try (SessionFactory first = createFactory(1, "create");
        SessionFactory second = createFactory(2, "validate")) {
      long id = persistConcert(first, "contended", 0);

      Transactions.runConcurrently(
          4,
          clientIndex -> {
            for (int index = 0; index < 15; index++) {
              commitWithRetry(
                  clientIndex % 2 == 0 ? first : second,
                  session -> session.find(Concert.class, id, lockMode).soldCount++);
            }
            return null;
          });

      Concert concert = second.fromTransaction(session -> session.find(Concert.class, id));
      assertThat(concert.soldCount).isEqualTo(60);
    }
  }

  private static void commitWithRetry(SessionFactory factory, Consumer<Session> work) {
    while (true) {
      try {
        factory.inTransaction(work);
        return;
      } catch (PersistenceException exception) {
        if (Stream.<Throwable>iterate(exception, Objects::nonNull, Throwable::getCause)
            .noneMatch(
                cause -> cause instanceof SQLException error && Transactions.isRetryable(error))) {
          throw exception;
        }
      }
    }
  }

  private static long persistConcert(SessionFactory factory, String title, int ticketCount) {
    Concert concert = new Concert();
    concert.title = title;
    for (int seatNumber = 0; seatNumber < ticketCount; seatNumber++) {
      Ticket ticket = new Ticket();
      ticket.concert = concert;
      ticket.seatNumber = seatNumber;
      concert.tickets.add(ticket);
    }
    factory.inTransaction(session -> session.persist(concert));
    return concert.id;
  }

  private static SessionFactory createFactory(int dispatcherNumber, String schemaAction) {
    return new Configuration()
        .addAnnotatedClasses(Concert.class, Ticket.class)
        .setProperty("jakarta.persistence.jdbc.url", CLUSTER.get().getJdbcUrl(dispatcherNumber))
        .setProperty("jakarta.persistence.jdbc.user", TestCluster.USER)
        .setProperty("jakarta.persistence.jdbc.password", TestCluster.PASSWORD)
        .setProperty("hibernate.hbm2ddl.auto", schemaAction)
        .setProperty("hibernate.hbm2ddl.halt_on_error", "true")
        .setProperty("hibernate.jdbc.batch_size", "50")
        .buildSessionFactory();
  }
}
