package dev.quorate.jdbc.tcc;

import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static dev.quorate.jdbc.tcc.TccInstance.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.tcc.BranchRecord;
import dev.quorate.client.tcc.TccOptions;
import dev.quorate.client.tcc.TccStore;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.server.EmbeddedCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A record must stay while its try can arrive, and no bound on that time is known. */
class KnownIssueTest {
  @TempDir Path directory;

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void recordOfAnInstanceThatDiedInItsTryIsDeleted() throws Exception {
    assertThat(readRecordsAfterCancel(BranchRecord.TryState.RUNNING)).isEmpty();
  }

  /** Returns what is stored after the 30th cancel of a branch in {@code tryState}. */
  private List<BranchRecord> readRecordsAfterCancel(BranchRecord.TryState tryState)
      throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1, 1);
        ScratchDatabase database = new ScratchDatabase(Engine.SQLITE)) {
      TccStore store = JdbcTccStore.open(database.getName(), database.createDataSource(""));
      TccOptions options = new TccOptions(1, TIMEOUT, Duration.ofMillis(20));
      try (TccInstance instance =
          new TccInstance(cluster.getSeeds(), store, new ExternalSystem(), options)) {
        store.insertRecord(
            new BranchRecord(
                1,
                1,
                0,
                1,
                instance.gateway.shipment.getName(),
                "{}",
                tryState,
                null,
                new BranchRecord.Progress(true, 0, 29, 0)));
        return createWait()
            .until(
                () -> store.readRecords(1),
                records ->
                    records.stream().allMatch(record -> record.progress().cancelCount() == 30));
      }
    }
  }
}
