package dev.quorate.testkit.participant.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.ClientConfig;
import dev.quorate.client.EscrowAmount;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.LockRequest;
import dev.quorate.client.Mark;
import dev.quorate.client.OutgoingCall;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.Resource;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.MarkHashes;
import dev.quorate.server.EmbeddedCluster;
import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.BranchWrite;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.participant.BranchCall;
import dev.quorate.testkit.participant.BranchCallback;
import dev.quorate.testkit.participant.ParticipantSettings;
import dev.quorate.testkit.participant.memory.MemoryParticipants;
import dev.quorate.testkit.participant.memory.TableLocks;
import dev.quorate.testkit.workload.DatabasePartition;
import dev.quorate.testkit.workload.Statement;
import dev.quorate.testkit.workload.WorkloadSource;
import it.unimi.dsi.fastutil.longs.LongList;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the keys, marks and votes of memory participants with those of the JDBC wrapper. */
class MemoryLocksTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Catalog CATALOG =
      new Catalog(
          WorkloadSource.fromText(
                  """
                  name = "wallet"
                  seed = 1
                  duration_s = 1
                  warmup_s = 0
                  load = { phases = [{ duration_s = 1, rate_per_s = 1 }] }
                  topology = { replicas_per_group = 3, wallet = { databases = 1, instances = 2 } }
                  keys = { wallet = { service = "wallet", row_count = 4, initial_value = 100, lower_bound = 0 } }
                  [[transaction]]
                  name = "credit"
                  weight = 1
                  branches = [{ table = "wallet", statement = "counter_delta", delta = 1 }]
                  """)
              .parseWorkload());

  /** The wrapper sends it only in the first minutes after it has loaded a table. */
  private static final Mark IDENTITY_MARK =
      Mark.ofTable(LockKey.inNamespace("identity of main.wallet").build(), 0);

  private final List<LockRequest> requests = new CopyOnWriteArrayList<>();
  private final List<BranchVote> votes = new CopyOnWriteArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bothKindsOfParticipantsRequestTheSameLocks(boolean isReservable, @TempDir Path directory)
      throws Exception {
    ParticipantSettings settings = new ParticipantSettings(isReservable, /* audited= */ false);
    SqlSettings sqlSettings = new SqlSettings(settings, DatabaseSync.NORMAL);
    SqlDatabase database =
        new SqlDatabase(
            CATALOG, 0, SqlDatabase.formatSqliteUrl(directory.resolve("wallet.db")), sqlSettings);
    database.createTables();
    ConnectionSource connections = database::openConnection;
    var environment =
        new SqlInstance.Environment(CATALOG, sqlSettings, Thread::startVirtualThread, _ -> {});
    // Both have the same resource name, so each needs its own cluster.
    try (EmbeddedCluster sqlCluster = EmbeddedCluster.start(directory.resolve("sql"), 1, 1);
        EmbeddedCluster memoryCluster = EmbeddedCluster.start(directory.resolve("memory"), 1, 1);
        QuorateClient sqlInitiator = connectClient(sqlCluster);
        QuorateClient memoryInitiator = connectClient(memoryCluster);
        SqlInstance sql =
            new SqlInstance(
                environment,
                _ -> connectClient(sqlCluster),
                CATALOG.getInstance(0),
                database,
                connections);
        MemoryParticipants memory =
            new MemoryParticipants(
                CATALOG,
                DatabasePartition.ALL,
                settings,
                List.of(_ -> connectClient(memoryCluster)),
                directory)) {
      for (BranchCall call : listCalls()) {
        runBranch(sqlInitiator, call, sql::startBranch);
        assertLocks(call, new TableLocks("main.wallet", settings));
        List<BranchVote> sqlVotes = List.copyOf(votes);

        runBranch(
            memoryInitiator,
            call,
            (signedCall, callback) -> memory.callBranch(0, signedCall, 0, callback));
        assertLocks(call, new TableLocks("wallet", settings));
        assertThat(votes).as("votes of %s", call).hasSize(1).isEqualTo(sqlVotes);
      }
    }
  }

  private static List<BranchCall> listCalls() {
    List<BranchCall> calls = new ArrayList<>();
    for (LongList rows : List.of(LongList.of(0), LongList.of(1, 2, 3))) {
      calls.add(createCall(0, Statement.DELETE, 0, rows));
      calls.add(createCall(0, Statement.INSERT, 50, rows));
      calls.add(createCall(0, Statement.ABSOLUTE_UPDATE, 60, rows));
      calls.add(createCall(0, Statement.COUNTER_DELTA, 1, rows));
      calls.add(createCall(0, Statement.COUNTER_DELTA, -1, rows));
      calls.add(createCall(BranchCall.PROBE_BRANCH_INDEX, Statement.ABSOLUTE_UPDATE, 0, rows));
    }
    return calls;
  }

  private static BranchCall createCall(
      int branchIndex, Statement statement, long operand, LongList rows) {
    return new BranchCall(0, "", branchIndex, new BranchWrite(0, 0, statement, operand, rows), 0);
  }

  private void runBranch(
      QuorateClient initiator,
      BranchCall call,
      BiConsumer<BranchCall, BranchCallback> participant) {
    requests.clear();
    votes.clear();
    GlobalTransaction transaction = initiator.beginAsync(TIMEOUT).join();
    CompletableFuture<BranchResult> result = new CompletableFuture<>();
    OutgoingCall outgoingCall = transaction.getContext().beginCall();
    participant.accept(
        new BranchCall(
            transaction.getId(),
            outgoingCall.getHeaderValue(),
            call.branchIndex(),
            call.write(),
            0),
        (branchResult, receipt) -> {
          outgoingCall.recordReceipt(receipt);
          result.complete(branchResult);
        });
    assertThat(result).succeedsWithin(TIMEOUT).isEqualTo(BranchResult.SUCCEEDED);
    transaction.commit();
  }

  private void assertLocks(BranchCall call, TableLocks model) {
    assertThat(mergeRequests(requests))
        .as("locks of %s", call)
        .isEqualTo(mergeRequests(List.of(model.createRequest(call))));
  }

  private static LockRequest mergeRequests(List<LockRequest> requests) {
    LockRequest merged =
        new LockRequest(
            new HashSet<>(),
            new HashSet<>(),
            new HashSet<>(),
            new ArrayList<>(),
            OptionalLong.empty(),
            new ArrayList<>());
    for (LockRequest request : requests) {
      merged.writeKeys().addAll(request.writeKeys());
      merged.reservationKeys().addAll(request.reservationKeys());
      request.marks().forEach(mark -> merged.marks().add(clearIndexListHash(mark)));
      merged.marks().remove(clearIndexListHash(IDENTITY_MARK));
      merged.reads().addAll(request.reads());
      request
          .amounts()
          .forEach(
              amount ->
                  merged.amounts().add(new EscrowAmount(0, 0, amount.debit(), amount.credit())));
    }
    return merged;
  }

  /** The low half of a table mark depends on the database product. */
  private static Mark clearIndexListHash(Mark mark) {
    return MarkHashes.isTable(mark.hash()) ? new Mark(mark.hash() & (-1L << Integer.SIZE)) : mark;
  }

  private QuorateClient connectClient(EmbeddedCluster cluster) {
    var config =
        ClientConfig.builder()
            .setSeeds(cluster.getSeeds())
            .setBeginTimeout(TIMEOUT)
            .setRequestTimeout(TIMEOUT);
    return recordCalls(QuorateClient.class, QuorateClient.connect(config.build()));
  }

  private <T> T recordCalls(Class<T> type, T target) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (arguments != null && arguments[0] instanceof LockRequest request) {
            requests.add(mergeRequests(List.of(request)));
          } else if (arguments != null && arguments[0] instanceof BranchVote vote) {
            votes.add(vote);
          }
          Object result = method.invoke(target, arguments);
          return switch (result) {
            case Resource resource -> recordCalls(Resource.class, resource);
            case Branch branch -> recordCalls(Branch.class, branch);
            case null, default -> result;
          };
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
