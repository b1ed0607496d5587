package dev.quorate.testkit.check;

import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.DatabaseEntry;
import dev.quorate.testkit.history.History;
import dev.quorate.testkit.history.RecordReader;
import dev.quorate.testkit.history.Settlements;
import dev.quorate.testkit.participant.ParticipantSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Runs the safety checks over a history, in two parallel stages. The first reads the initiators'
 * records and writes one {@code .branches} file per database. The second compares those files with
 * each database's exported content. The stages may run on different machines.
 *
 * <p>That a minority grants nothing, the first half of check 6, is observed live by the process
 * that injects the partition.
 */
public final class SafetyChecker {
  /** The heap that a branch takes during the second stage, over its size in a file. */
  private static final int HEAP_BYTES_PER_FILE_BYTE = 14;

  private final Catalog catalog;
  private final ParticipantSettings settings;
  private final History history;
  private @Nullable Settlements settlements;

  public SafetyChecker(Catalog catalog, ParticipantSettings settings, Path historyDirectory) {
    this.catalog = catalog;
    this.settings = settings;
    history = new History(historyDirectory);
  }

  /** Runs both stages on a complete history, and deletes the intermediate files. */
  public CheckResult checkAll() {
    deleteBranchFiles();
    CheckResult result =
        checkInitiators("all")
            .merge(
                checkDatabases(
                    catalog.listDatabases().stream().map(Catalog.Database::index).toList()));
    deleteBranchFiles();
    return result;
  }

  /**
   * Runs the first stage on the initiators' records that this directory holds.
   *
   * @param partName distinguishes the resulting files from those of other machines
   */
  public CheckResult checkInitiators(String partName) {
    return new InitiatorCheck(catalog, history).checkRecords(partName);
  }

  /** Runs the second stage. The directory must hold these databases' files from every part. */
  public CheckResult checkDatabases(List<Integer> databaseIndexes) {
    List<Path> branchFiles = history.listFiles(BranchEvidence.FORMAT);
    int heapBudgetMib = (int) (Runtime.getRuntime().maxMemory() >> 21);
    Semaphore heapBudget = new Semaphore(heapBudgetMib, true);
    return databaseIndexes.parallelStream()
        .map(catalog::getDatabase)
        .map(
            database -> {
              String prefix = InitiatorCheck.getFilePrefix(database);
              List<Path> files =
                  branchFiles.stream()
                      .filter(file -> file.getFileName().toString().startsWith(prefix))
                      .toList();
              long fileBytes = files.stream().mapToLong(file -> file.toFile().length()).sum();
              int heapMib =
                  Math.clamp((fileBytes * HEAP_BYTES_PER_FILE_BYTE) >> 20, 1, heapBudgetMib);
              heapBudget.acquireUninterruptibly(heapMib);
              try {
                return checkDatabase(database, files);
              } finally {
                heapBudget.release(heapMib);
              }
            })
        .reduce(CheckResult.EMPTY, CheckResult::merge);
  }

  private CheckResult checkDatabase(Catalog.Database database, List<Path> branchFiles) {
    Findings findings = new Findings(database.name().value());
    Path contentFile =
        DatabaseEntry.FORMAT.resolveFile(history.directory(), database.name().value());
    if (branchFiles.isEmpty() || !Files.exists(contentFile)) {
      findings.addViolation(
          SafetyCheck.REPLAY, "the history lacks its branches or its exported content");
      return findings.createResult();
    }
    List<BranchEvidence> branches = new ArrayList<>();
    branchFiles.forEach(
        file -> RecordReader.streamFile(BranchEvidence.FORMAT, file).forEach(branches::add));
    branches.sort(BranchEvidence::compareSerialOrder);
    ReplayCheck replay = new ReplayCheck(catalog, database, branches, findings);
    AuditCheck audit =
        new AuditCheck(
            catalog, database, settings, settings.audited() ? branches : List.of(), findings);
    RecordReader.streamFile(DatabaseEntry.FORMAT, contentFile)
        .forEach(
            entry -> {
              switch (entry) {
                case DatabaseEntry.Row row -> replay.addActualRow(row);
                case DatabaseEntry.AuditedWrite write -> audit.addWrite(write);
                case DatabaseEntry.AuditedOrder order -> audit.addOrder(order);
                case DatabaseEntry.UndoRecord record ->
                    findings.addViolation(
                        SafetyCheck.CLEANUP, record.transactionId(), "still has an undo record");
              }
            });
    audit.checkBranches();
    replay.compareRows();
    new RejectionCheck(catalog, this::getSettlements, findings).checkRejections(branches);
    return findings.createResult();
  }

  /** Reads sequentially, because other workers of the common pool may wait for this monitor. */
  private synchronized Settlements getSettlements() {
    if (settlements == null) {
      settlements = new Settlements(history.streamDeliveries().sequential());
    }
    return settlements;
  }

  private void deleteBranchFiles() {
    for (Path file : history.listFiles(BranchEvidence.FORMAT)) {
      try {
        Files.delete(file);
      } catch (IOException failure) {
        throw new UncheckedIOException("Cannot delete intermediate file " + file, failure);
      }
    }
  }
}
