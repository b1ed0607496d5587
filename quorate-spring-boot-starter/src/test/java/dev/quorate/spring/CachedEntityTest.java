package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.ReadMode;
import dev.quorate.jdbc.internal.transaction.RequestReads;
import dev.quorate.testdatabases.DatabaseProduct;
import jakarta.persistence.CascadeType;
import jakarta.persistence.ConstraintMode;
import jakarta.persistence.Entity;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import jakarta.persistence.ForeignKey;
import jakarta.persistence.Id;
import jakarta.persistence.JoinColumn;
import jakarta.persistence.ManyToOne;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.ComponentScan;
import org.springframework.context.annotation.FilterType;
import org.springframework.context.annotation.Import;
import org.springframework.data.jpa.repository.JpaRepository;
import org.springframework.data.jpa.repository.config.EnableJpaRepositories;
import org.springframework.data.jpa.repository.support.SimpleJpaRepository;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.orm.jpa.persistenceunit.PersistenceManagedTypes;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/** Hibernate omits a query or a write, because it has loaded an entity with an undecided write. */
@ParameterizedClass
@MethodSource(DatabaseServers.PRODUCTS)
@ProvisionalReads
class CachedEntityTest {
  private static ConfigurableApplicationContext application;
  private static Transactions transactions;
  private static Bookings bookings;

  @Parameter DatabaseProduct product;

  private final String id = UUID.randomUUID().toString();
  private GlobalTransaction cancellation;

  @Entity(name = "booking")
  public static class Booking {
    @Id String id;
    String state;
  }

  @Entity(name = "audit")
  public static class Audit {
    @Id String id = UUID.randomUUID().toString();
  }

  interface Bookings extends JpaRepository<Booking, String> {
    void removeByIdIn(List<String> ids);

    void removeByIdLike(String pattern);

    List<Booking> findByIdLike(String pattern);
  }

  @Entity(name = "note")
  public static class Note {
    @Id String id = UUID.randomUUID().toString();

    @ManyToOne(cascade = CascadeType.MERGE)
    @JoinColumn(foreignKey = @ForeignKey(ConstraintMode.NO_CONSTRAINT))
    Booking booking;
  }

  static class BookingStore extends SimpleJpaRepository<Booking, String> {
    BookingStore(EntityManager entityManager) {
      super(Booking.class, entityManager);
    }

    public void applyBooking(Booking booking) {
      save(booking);
    }
  }

  @Entity(name = "memo")
  public static class Memo {
    @Id String id = UUID.randomUUID().toString();

    @ManyToOne(cascade = CascadeType.ALL)
    Audit audit = new Audit();
  }

  interface Memos extends JpaRepository<Memo, String> {}

  interface Notes extends JpaRepository<Note, String> {}

  interface Audits extends JpaRepository<Audit, String> {}

  @EnableAutoConfiguration
  @EnableJpaRepositories(
      considerNestedRepositories = true,
      includeFilters =
          @ComponentScan.Filter(
              type = FilterType.ASSIGNABLE_TYPE,
              classes = {Bookings.class, Audits.class, Notes.class, Memos.class}))
  @Import({Transactions.class, BookingStore.class})
  static class Service {
    @Bean
    PersistenceManagedTypes managedTypes() {
      return PersistenceManagedTypes.of(
          Booking.class.getName(),
          Audit.class.getName(),
          Note.class.getName(),
          Memo.class.getName());
    }
  }

  @BeforeParameterizedClassInvocation
  static void startService(DatabaseProduct product) throws Exception {
    application =
        Applications.startApplication(
            Service.class,
            "spring.autoconfigure.exclude=",
            "spring.datasource.url=" + DatabaseServers.createDatabase(product, "bookings"),
            "spring.jpa.hibernate.ddl-auto=update",
            "quorate.data-source.excluded-tables=audit,note,memo",
            "quorate.data-source.lock-wait-timeout=60s",
            "quorate.resource-name=bookings-" + product);
    transactions = application.getBean(Transactions.class);
    bookings = application.getBean(Bookings.class);
  }

  @AfterParameterizedClassInvocation
  static void stopService() {
    application.close();
  }

  @BeforeEach
  void beginCancellation() {
    JdbcTemplate jdbc = application.getBean(JdbcTemplate.class);
    jdbc.update("INSERT INTO booking (id, state) VALUES (?, 'new')", id);
    cancellation = application.getBean(QuorateClient.class).beginAsync(Applications.TIMEOUT).join();
    try (TransactionContext.Scope ignored = cancellation.getContext().bind()) {
      jdbc.update("UPDATE booking SET state = 'cancelled' WHERE id = ?", id);
    }
  }

  @Test
  void globalTransactionThatFindsUndoneEntityRollsBack() throws Exception {
    runRequest(
        () -> {
          assertThat(findBooking().state).isEqualTo("cancelled");
          transactions.assertRollback(
              () -> {
                assertThat(findBooking().state).isEqualTo("cancelled");
                cancellation.rollback();
              });
          for (int attempt = 0; attempt < 2; attempt++) {
            transactions.runGlobal(() -> assertThat(findBooking().state).isEqualTo("new"));
          }
          transactions.runGlobalAndLocal(() -> findBooking().state = "cancelled");
        });
  }

  @Test
  void transactionsThatUseCommittedEntityCommit() throws Exception {
    runRequest(
        () -> {
          Booking booking = findBooking();
          transactions.runGlobalAndLocal(
              () -> {
                cancellation.commit();
                booking.state = "refunded";
              });
          bookings.save(booking);
          bookings.deleteById("absent");
        });

    assertThat(findBooking().state).isEqualTo("refunded");
  }

  @Test
  void unchangedSaveOfEntityOfRequestFails() throws Exception {
    runRequest(
        () -> {
          Booking booking = findBooking();
          cancellation.rollback();

          assertSerializationFailure(() -> bookings.saveAll(List.of(booking)));
        });
  }

  @Test
  void excludedEntityNeitherCausesNorPreventsTheValidation() throws Exception {
    Audits audits = application.getBean(Audits.class);
    runRequest(
        () -> {
          Booking booking = findBooking();
          cancellation.rollback();

          audits.save(new Audit());
          assertSerializationFailure(
              () ->
                  transactions.runLocal(
                      () -> {
                        bookings.save(booking);
                        audits.save(new Audit());
                      }));
        });
  }

  @Test
  void omittedWriteOfSelfInvocationFails() {
    assertLocalCommitFails(
        () -> application.getBean(BookingStore.class).applyBooking(findBooking()));
  }

  @Test
  @ExpectedToFail(
      value = "Any cascade causes the validation",
      withExceptions = AssertionError.class)
  void cascadeBetweenExcludedEntitiesCausesNoValidation() throws Exception {
    Memos memos = application.getBean(Memos.class);
    runRequest(
        () -> {
          var unused = findBooking();
          cancellation.rollback();

          assertThatCode(() -> memos.save(new Memo())).doesNotThrowAnyException();
        });
  }

  @Test
  void omittedWriteOfDerivedQueryFails() {
    try (TransactionContext.Scope ignored = cancellation.getContext().bind()) {
      application.getBean(JdbcTemplate.class).update("DELETE FROM booking WHERE id = ?", id);
    }

    assertLocalCommitFails(() -> bookings.removeByIdIn(List.of(id)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void omittedWriteOfRepositoryFails(boolean isDeletion) {
    if (isDeletion) {
      try (TransactionContext.Scope ignored = cancellation.getContext().bind()) {
        application.getBean(JdbcTemplate.class).update("DELETE FROM booking WHERE id = ?", id);
      }
    }
    assertLocalCommitFails(
        isDeletion ? () -> bookings.deleteById(id) : () -> bookings.save(findBooking()));
    assertThat(findBooking().state).isEqualTo("new");
  }

  @Test
  void assignmentOfAnUndoneValueWithoutSaveIsStored() throws Exception {
    runUntilUndo(() -> transactions.runLocal(() -> findBooking().state = "cancelled"));
    assertThat(findBooking().state).isEqualTo("cancelled");
  }

  @Test
  void globalTransactionFindsNoUndoneEntityOfLargeScan() throws Exception {
    // Equal entities are loaded once, but each row counts towards the size of the result.
    String digits = "(SELECT 0 AS d UNION SELECT 1 UNION SELECT 2 UNION SELECT 3 UNION SELECT 4)";
    String sql =
        IntStream.range(0, 7)
            .mapToObj(index -> digits + " d" + index)
            .collect(
                Collectors.joining(
                    ", ", "SELECT b.* FROM booking b, ", " WHERE concat(b.id, '') = ?1"));
    runUntilUndo(
        () -> {
          application
              .getBean(EntityManager.class)
              .createNativeQuery(sql, Booking.class)
              .setParameter(1, id)
              .getResultList();
          transactions.runGlobal(() -> assertThat(findBooking().state).isEqualTo("new"));
        });
  }

  @Test
  void omittedDeletionOfAProvisionalRangeFails() {
    deleteBookingUndecided();
    try (ReadMode.Scope ignored = ReadMode.PROVISIONAL.openScope()) {
      assertLocalCommitFails(() -> bookings.removeByIdLike(id));
    }
  }

  @Test
  void globalTransactionAfterARangeThatMissedAnEntityRollsBack() throws Exception {
    deleteBookingUndecided();
    runRequest(
        () -> {
          application.getBean(Audits.class).save(new Audit());
          try (ReadMode.Scope ignored = ReadMode.PROVISIONAL.openScope()) {
            assertThat(bookings.findByIdLike(id)).isEmpty();
          }
          transactions.assertRollback(cancellation::rollback);
        });
  }

  @Test
  void omittedWriteOfBeforeCommitCallbackFails() {
    assertLocalCommitFails(
        () -> {
          Booking booking = findBooking();
          TransactionSynchronizationManager.registerSynchronization(
              new TransactionSynchronization() {
                @Override
                public void beforeCommit(boolean isReadOnly) {
                  bookings.save(booking);
                }
              });
        });
  }

  @Test
  void omittedWriteThatCascadesFromExcludedEntityFails() throws Exception {
    runRequest(
        () -> {
          Note note = new Note();
          note.booking = findBooking();
          cancellation.rollback();

          assertSerializationFailure(() -> application.getBean(Notes.class).save(note));
        });
  }

  @Test
  void omittedWriteOfRepositoryClassFails() {
    BookingStore repository = application.getBean(BookingStore.class);

    assertLocalCommitFails(() -> repository.save(findBooking()));
  }

  /**
   * Runs a request with the default read mode, and rolls back the cancellation once a query waits.
   */
  private void runUntilUndo(Transactions.Work handler) throws Exception {
    FutureTask<Boolean> request =
        new FutureTask<>(
            () -> {
              runRequest(handler);
              return true;
            });
    Thread thread = new Thread(request);
    thread.start();
    await()
        .atMost(Applications.TIMEOUT)
        .until(
            () ->
                request.isDone()
                    || Arrays.stream(thread.getStackTrace())
                        .anyMatch(frame -> frame.getMethodName().equals("awaitWriters")));
    assertThat(request).isNotDone();
    cancellation.rollback();
    request.get();
  }

  private void deleteBookingUndecided() {
    try (TransactionContext.Scope ignored = cancellation.getContext().bind()) {
      application.getBean(JdbcTemplate.class).update("DELETE FROM booking WHERE id = ?", id);
    }
  }

  private void assertLocalCommitFails(Runnable write) {
    assertSerializationFailure(
        () ->
            transactions.runLocal(
                () -> {
                  write.run();
                  cancellation.rollback();
                }));
  }

  private static void assertSerializationFailure(Transactions.Work work) {
    assertThatThrownBy(work::run)
        .rootCause()
        .isInstanceOfSatisfying(
            SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("40001"));
  }

  private Booking findBooking() {
    return bookings.findById(id).orElseThrow();
  }

  /** Binds what a servlet request with open-in-view binds. */
  private static void runRequest(Transactions.Work handler) throws Exception {
    EntityManagerFactory factory = application.getBean(EntityManagerFactory.class);
    try (RequestReads ignored = RequestReads.beginRequest();
        EntityManager entities = factory.createEntityManager()) {
      TransactionSynchronizationManager.bindResource(factory, new EntityManagerHolder(entities));
      handler.run();
    } finally {
      TransactionSynchronizationManager.unbindResource(factory);
    }
  }
}
