package dev.quorate.jdbc.servers.undo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.Resource;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.TestResources;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.ResourceName;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The tables and undo records of release 0.1, with their transactions still undecided. */
final class ReleasedUndoRecordTest {
  private static final String ITEMS =
      "SELECT id, name, price, weight, length(image), created_at, attributes FROM %s ORDER BY id";

  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
  void recordsAreAppliedAndTablesAcceptNewBranches(Engine engine) throws Exception {
    ScratchDatabase database = new ScratchDatabase(engine);
    try (QuorateClient client = TestCluster.connectClient()) {
      GlobalTransaction rolledBack = client.beginAsync(TestCluster.TIMEOUT).join();
      GlobalTransaction committed = client.beginAsync(TestCluster.TIMEOUT).join();
      String name = database.getName();
      try (Resource resource =
              client.openResource(new ResourceName(name), batch -> new CompletableFuture<>());
          InputStream script =
              TestResources.class.getResourceAsStream(
                  "release-0.1/" + engine.getDialectName() + ".sql")) {
        database.execute(
            new String(script.readAllBytes(), StandardCharsets.UTF_8)
                .replace("{resource}", name)
                .replace("{cluster}", client.getClusterId())
                .replace(
                    "{schema}",
                    HexFormat.of()
                        .formatHex(((char) name.length() + name).getBytes(StandardCharsets.UTF_8)))
                .replace("{rolled_back}", prepareBranch(resource, rolledBack, BranchVote.PREPARED))
                .replace(
                    "{committed}", prepareBranch(resource, committed, BranchVote.PREPARED_DEFERRED))
                .split(";\n(\n|\\z)"));
      }
      DataSourceOptions.Builder options =
          DataSourceOptions.builder().addVersionColumn("item", "version");
      try (WrappedDatabase wrapped = new WrappedDatabase(database, pool -> {}, options)) {
        committed.commit();
        wrapped.rollBack(rolledBack);

        assertThat(database.queryRows(ITEMS.formatted("item")))
            .isEqualTo(database.queryRows(ITEMS.formatted("initial_item")));
        assertThat(database.queryRows("SELECT quantity, version FROM item ORDER BY id"))
            .containsExactly("10,1", "20,2", "37,2");
        assertThat(database.queryRows("SELECT * FROM tag")).containsExactly("1,hot");
        wrapped.assertUndone("tag", "DELETE FROM tag");
      }
    }
  }

  /** Returns the key of the branch's undo record, as SQL. */
  private static String prepareBranch(
      Resource resource, GlobalTransaction transaction, BranchVote vote) {
    Branch branch = resource.openBranch(transaction.getContext());
    LockKey key = LockKey.inNamespace("item").addInteger(transaction.getId()).build();
    branch.acquire(List.of(key), List.of(), TestCluster.TIMEOUT);
    branch.vote(vote);
    return transaction.getId() + ", " + branch.getBranchId();
  }
}
