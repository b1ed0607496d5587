package dev.quorate.jdbc.servers.undo;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoBatch.EndedBranch;
import dev.quorate.client.PhaseTwoBatch.Undo;
import dev.quorate.client.PhaseTwoBatch.UndoMode;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.jdbc.QuorateConnection;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.QuorateSchema;
import dev.quorate.jdbc.QuorateSchema.UndoEntry;
import dev.quorate.jdbc.RowKey;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** The contract of an order batch. The tests deliver the batches themselves. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listAll")
final class PhaseTwoTest extends EngineTest {
  /** Above every term of the test cluster. */
  private static final long TERM = 1_000;

  private ServiceInstance instance;

  @BeforeEach
  void stopClusterDeliveries() throws SQLException {
    createStock();
    instance = wrapped.getInstance();
    instance.stopClusterDeliveries();
  }

  @Test
  void branchesAreUndoneInReverseOrderOfTheirWrites() throws Exception {
    int branchCount = 20;
    GlobalTransaction transaction = wrapped.beginTransaction();
    for (int index = 0; index < branchCount; index++) {
      wrapped.execute(transaction, "UPDATE stock SET quantity = quantity - 1 WHERE id = 1");
    }

    assertThat(applyUndo(instance, createUndo(transaction, branchCount)).join())
        .isEqualTo(createReportOfBarriers(branchCount));
    assertThat(readQuantity()).isEqualTo("10");
  }

  @Test
  void concurrentDeliveriesOfOneUndoHaveOneEffect() throws Exception {
    List<ServiceInstance> instances =
        List.of(instance, wrapped.startInstance(), wrapped.startInstance());
    instances.forEach(ServiceInstance::stopClusterDeliveries);
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "DELETE FROM stock WHERE id = 1");

    List<CompletableFuture<PhaseTwoReport>> reports =
        instances.stream().map(each -> applyUndo(each, createUndo(transaction, 1))).toList();

    // A delivery may time out behind another one, and is then repeated.
    reports.forEach(CompletableFuture::join);
    assertThat(reports)
        .extracting(CompletableFuture::join)
        .contains(createReportOfBarriers(1))
        .allMatch(
            report ->
                !(report instanceof PhaseTwoReport.Applied applied)
                    || applied.conflicts().isEmpty());
    assertThat(readQuantity()).isEqualTo("10");
  }

  @Test
  void barrierFailsLateCommitAndLastsUntilBranchHasEnded() throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setAutoCommit(false);
          connection.unwrap(QuorateConnection.class).lockRows(List.of(RowKey.of("stock", 1)));
          applyUndo(instance, createUnvotedUndo(transaction)).join();
          executeSql(connection, "UPDATE stock SET quantity = 0 WHERE id = 1");
          assertThatThrownBy(connection::commit)
              .hasMessageContaining("rolled back before this branch");
        });
    assertThat(readQuantity()).isEqualTo("10");

    applyCleanup(TERM, List.of(transaction.getId()), List.of());
    assertThat(listUndoRecords()).singleElement().matches(UndoEntry::isBarrier);
    applyCleanup(
        TERM, List.of(), List.of(new EndedBranch(transaction.getId(), instance.getLastBranchId())));
    assertThat(listUndoRecords()).isEmpty();
  }

  @Test
  void unvotedBranchThatCommittedIsUndoneAndSurvivesEndReport() throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "UPDATE stock SET quantity = 0 WHERE id = 1");
    applyCleanup(
        TERM, List.of(), List.of(new EndedBranch(transaction.getId(), instance.getLastBranchId())));

    assertThat(applyUndo(instance, createUnvotedUndo(transaction)).join())
        .isEqualTo(createReportOfBarriers(1));
    assertThat(readQuantity()).isEqualTo("10");
  }

  @Test
  void lowerTermIsFencedAndChangesNothing() throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "UPDATE stock SET quantity = 0 WHERE id = 1");
    applyCleanup(TERM + 1, List.of(), List.of());

    PhaseTwoReport fenced = new PhaseTwoReport.Fenced(TERM + 1);
    assertThat(applyUndo(instance, createUnvotedUndo(transaction)).join()).isEqualTo(fenced);
    assertThat(applyCleanup(TERM, List.of(transaction.getId()), List.of())).isEqualTo(fenced);
    assertThat(readQuantity()).isEqualTo("0");
    assertThat(listUndoRecords()).singleElement().matches(entry -> !entry.isBarrier());
  }

  @Test
  void everyDeliveryReportsMissingRecordsAndSurvivingRecordsAreUndone() throws Exception {
    GlobalTransaction committed = wrapped.beginTransaction();
    GlobalTransaction undone = wrapped.beginTransaction();
    wrapped.execute(committed, "DELETE FROM stock WHERE id = 2");
    wrapped.execute(undone, "DELETE FROM stock WHERE id = 3");
    List<Long> unknownIds = LongStream.rangeClosed(1, 600).map(index -> -index).boxed().toList();

    List<PhaseTwoBatch.Verification> verifications =
        Stream.concat(unknownIds.stream(), Stream.of(committed.getId()))
            .map(id -> new PhaseTwoBatch.Verification(id, 1))
            .toList();
    PhaseTwoBatch batch =
        new PhaseTwoBatch(
            TERM,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            verifications,
            PhaseTwoBatch.Binding.NONE);

    for (int delivery = 0; delivery < 2; delivery++) {
      assertThat(instance.applyBatch(batch).join())
          .isEqualTo(new PhaseTwoReport.Applied(List.of(), List.of(), unknownIds));
      var report = (PhaseTwoReport.Applied) applyUndo(instance, createUndo(undone, 2)).join();
      assertThat(report.missingRecordTransactionIds()).containsExactly(undone.getId());
      assertThat(report.conflicts()).singleElement().asString().contains("has 1 of 2 branches");
    }
    assertThat(database.queryRows("SELECT id FROM stock ORDER BY id")).containsExactly("1", "3");
  }

  @Test
  void conflictOfASurvivingRecordAlsoReportsTheLostOne() throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "UPDATE stock SET quantity = 0 WHERE id = 1");
    database.execute("UPDATE stock SET quantity = 7 WHERE id = 1");

    var report = (PhaseTwoReport.Applied) applyUndo(instance, createUndo(transaction, 2)).join();

    assertThat(report.missingRecordTransactionIds()).containsExactly(transaction.getId());
    assertThat(report.conflicts())
        .singleElement()
        .asString()
        .contains("has 1 of 2 branches", "outside Quorate");
  }

  @Test
  void secondUndoDoesNotReportTheBarrierOfAnotherBranch() {
    long transactionId = wrapped.beginTransaction().getId();

    for (long branchId = 1; branchId <= 2; branchId++) {
      Undo undo = new Undo(transactionId, List.of(branchId), 0, UndoMode.VERIFY);
      assertThat(applyUndo(instance, undo).join()).isEqualTo(PhaseTwoReport.ALL_APPLIED);
    }
  }

  @Test
  void committedTransactionThatLacksOneOfItsRecordsIsReported() throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(
        transaction, "DELETE FROM stock WHERE id = 1", "DELETE FROM stock WHERE id = 2");
    database.execute("DELETE FROM quorate_undo WHERE branch_id = " + instance.getLastBranchId());
    ServiceInstance other = wrapped.startInstance();
    instance.getDataSource().close();

    transaction.commit();

    WrappedDatabase.createWait()
        .until(() -> other.getMissingRecordIds().contains(transaction.getId()));
  }

  @Test
  void conflictDoesNotKeepOtherOrdersOfItsBatchFromApplying() throws Exception {
    List<Undo> undos = new ArrayList<>();
    for (int id = 1; id <= 3; id++) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.execute(transaction, "UPDATE stock SET quantity = 0 WHERE id = " + id);
      undos.add(createUndo(transaction, 1));
    }
    database.execute("UPDATE stock SET quantity = 7 WHERE id = 2");

    PhaseTwoReport.Applied report =
        (PhaseTwoReport.Applied)
            instance
                .applyBatch(new PhaseTwoBatch(TERM, List.of(), List.of(), undos, List.of()))
                .join();

    assertThat(report.conflicts())
        .extracting(PhaseTwoReport.Conflict::transactionId)
        .containsExactly(undos.get(1).transactionId());
    assertThat(report.missingRecordTransactionIds()).isEmpty();
    assertThat(database.queryRows("SELECT quantity FROM stock ORDER BY id"))
        .containsExactly("10", "7", "30");
  }

  @Test
  void databaseOfAnotherResourceAcceptsNeitherWrapperNorBatch() throws Exception {
    assertThatThrownBy(
            () -> QuorateDataSource.wrap(instance.getClient(), "other", instance.getPool()))
        .hasMessageContaining("identifies this database as resource " + database.getName());

    database.execute("UPDATE quorate_resource SET cluster_id = 'other'");
    assertThat(applyCleanup(TERM, List.of(1L), List.of()))
        .isInstanceOfSatisfying(
            PhaseTwoReport.Failed.class,
            failed -> assertThat(failed.description()).contains("of cluster other"));
  }

  private static Undo createUndo(GlobalTransaction transaction, int preparedBranchCount) {
    return new Undo(transaction.getId(), List.of(), preparedBranchCount, UndoMode.VERIFY);
  }

  private Undo createUnvotedUndo(GlobalTransaction transaction) {
    return new Undo(transaction.getId(), List.of(instance.getLastBranchId()), 0, UndoMode.VERIFY);
  }

  private static CompletableFuture<PhaseTwoReport> applyUndo(ServiceInstance target, Undo undo) {
    return target.applyBatch(
        new PhaseTwoBatch(TERM, List.of(), List.of(), List.of(undo), List.of()));
  }

  private PhaseTwoReport applyCleanup(
      long term, List<Long> transactionIds, List<EndedBranch> endedBranches) {
    return instance
        .applyBatch(new PhaseTwoBatch(term, transactionIds, List.of(), List.of(), endedBranches))
        .join();
  }

  /** Asserts that only barriers are left, and returns the report that has them deleted. */
  private PhaseTwoReport createReportOfBarriers(int expectedCount) throws SQLException {
    List<UndoEntry> entries = listUndoRecords();
    assertThat(entries).hasSize(expectedCount).allMatch(UndoEntry::isBarrier);
    return new PhaseTwoReport.Applied(
        List.of(),
        List.of(),
        List.of(),
        entries.stream()
            .map(entry -> new EndedBranch(entry.transactionId(), entry.branchId()))
            .toList());
  }

  private List<UndoEntry> listUndoRecords() throws SQLException {
    return QuorateSchema.listUndoRecords(database.getConnection());
  }

  private String readQuantity() throws SQLException {
    return database.queryRows("SELECT quantity FROM stock WHERE id = 1").get(0);
  }
}
