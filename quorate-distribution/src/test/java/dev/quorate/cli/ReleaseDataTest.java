package dev.quorate.cli;

import static dev.quorate.cli.ReleaseDataWriter.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.quorate.cli.ReleaseDataWriter.Payment;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.UndoOrder;
import dev.quorate.server.QuorateServer;
import dev.quorate.server.admin.AdminClient;
import dev.quorate.server.admin.FormatAdmin;
import dev.quorate.server.admin.GroupStatus;
import dev.quorate.server.admin.ResourceAdmin;
import dev.quorate.server.admin.TransactionAdmin;
import dev.quorate.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import javax.sql.DataSource;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Starts from a node and a database that a release left when it was killed, with a parked conflict,
 * pending orders of every kind, undecided transactions, a lock queue and half-finished actions.
 */
class ReleaseDataTest {
  private static final Pattern REBIND_COMMAND = Pattern.compile("rebind (\\w+) (\\p{XDigit}{16})");

  @TempDir Path directory;
  private AdminClient admin;

  @ParameterizedTest
  @CsvSource({
    "0.1-log, 2",
    "0.1-snapshot, 1",
    "0.2-log, 0",
    "0.2-snapshot, 0",
    "0.3-log, 0",
    "0.3-snapshot, 0",
    "0.4-log, 0",
    "0.4-snapshot, 0"
  })
  void pendingWorkSettles(String archiveName, int keptCount) throws Exception {
    extractArchive("release-" + archiveName + ".zip");
    NodeConfig config = ReleaseDataWriter.configureNode(directory, 1 << 20);
    admin = AdminClient.create(List.of(config.getAdvertisedAddress()), null, TIMEOUT);
    TransactionAdmin transactions = new TransactionAdmin(admin, TIMEOUT);
    DataSource database = ReleaseDataWriter.openDatabase(directory);
    Payment payment = new Payment(new CopyOnWriteArrayList<>(), "");
    boolean areCreditsDeferred = archiveName.compareTo("0.3") < 0;
    assertThat(readBalances(database))
        .isEqualTo(areCreditsDeferred ? "1,7,100,4,2,95,95,8" : "1,7,135,4,2,125,95,8");

    try (var _ = QuorateServer.start(config, ReleaseDataWriter.ENVIRONMENT);
        QuorateClient client = ReleaseDataWriter.connectClient(config);
        QuorateDataSource accounts =
            openCopy(
                () ->
                    QuorateDataSource.wrap(
                        client, "accounts", database, ReleaseDataWriter.OPTIONS));
        var _ = openCopy(() -> ReleaseDataWriter.startParticipant(client, database, payment))) {
      waitForBalances(database, "1,7,135,4,100,100,100,100");
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(payment.callbacks())
                      .containsOnly("confirm pending result", "cancel pending result"));
      assertThat(Files.readAllLines(directory.resolve("outcomes.txt")))
          .hasSize(10)
          .allSatisfy(
              line ->
                  assertThat(line)
                      .endsWith(client.queryOutcome(Long.parseLong(line.split(" ", 2)[0])).name()));

      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                if (archiveName.startsWith("0.1")) {
                  keepHalfFinishedActions(transactions);
                }
                assertThat(admin.getClusterStatus().groups())
                    .flatMap(GroupStatus::resources)
                    .filteredOn(resource -> resource.name().equals("payments"))
                    .extracting(resource -> resource.backlogCount() + resource.conflictCount())
                    .containsExactly(0L);
              });
      assertThat(transactions.listResolutions()).hasSize(keptCount);
      assertThat(transactions.listConflicts(0, 10)).hasSize(1);
      ReleaseDataWriter.executeSql(database, "UPDATE account SET balance = 1 WHERE id = 2");
      long parkedId = transactions.listConflicts(0, 10).getFirst().transactionId();
      transactions.resolveConflict(
          new ResourceName("accounts"), parkedId, UndoOrder.Mode.VERIFY, "");
      waitForBalances(database, "1,100,135,4,100,100,100,100");

      assertThat(client.getFormatVersion())
          .isEqualTo(archiveName.startsWith("0.4") ? FormatVersions.V4 : FormatVersions.V3);
      new FormatAdmin(admin, TIMEOUT).enableFormatVersion(FormatVersions.LATEST);

      try (GlobalTransaction transaction = client.begin(TIMEOUT)) {
        ReleaseDataWriter.executeSql(accounts, "UPDATE account SET balance = id");
        transaction.commit();
      }
      assertThat(readBalances(database)).isEqualTo("1,2,3,4,5,6,7,8");
      assertThat(transactions.listConflicts(0, 10)).isEmpty();
      assertThat(client.getFormatVersion()).isEqualTo(FormatVersions.LATEST);
    }
  }

  /** The changelog's step: release 0.1 deleted the records of finished actions. */
  private static void keepHalfFinishedActions(TransactionAdmin transactions) throws IOException {
    for (var conflict : transactions.listConflicts(0, 10)) {
      if (conflict.resourceName().equals("payments")) {
        transactions.resolveConflict(
            new ResourceName("payments"), conflict.transactionId(), UndoOrder.Mode.KEEP, "");
      }
    }
  }

  /** Release 0.2 bound each resource to the original file, so the copy needs a rebind. */
  private <T> T openCopy(Callable<T> opener) throws Exception {
    try {
      return opener.call();
    } catch (SQLException | RuntimeException refusal) {
      Matcher command = REBIND_COMMAND.matcher(refusal.toString());
      if (!command.find()) {
        throw refusal;
      }
      new ResourceAdmin(admin, TIMEOUT)
          .rebindResource(
              new ResourceName(command.group(1)), HexFormat.fromHexDigitsToLong(command.group(2)));
      return opener.call();
    }
  }

  private void extractArchive(String name) throws IOException {
    try (ZipInputStream archive = new ZipInputStream(getClass().getResourceAsStream(name))) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        if (entry.isDirectory()) {
          Files.createDirectories(directory.resolve(entry.getName()));
        } else {
          Files.copy(archive, directory.resolve(entry.getName()));
        }
      }
    }
  }

  private static void waitForBalances(DataSource database, String expected) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(readBalances(database)).isEqualTo(expected));
  }

  private static String readBalances(DataSource database) throws SQLException {
    try (Connection connection = database.getConnection();
        Statement statement = connection.createStatement();
        ResultSet row =
            statement.executeQuery("SELECT group_concat(balance ORDER BY id) FROM account")) {
      row.next();
      return row.getString(1);
    }
  }
}
