package dev.quorate.server;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.ClientConfig;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.Resource;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.ResourceName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** Commits transactions over three resources with the real client, and records their phase two. */
final class CheckoutDriver implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  private static final int RESOURCE_COUNT = 3;
  private static final AtomicLong NEXT_ROW = new AtomicLong();

  private final QuorateClient client;
  private final List<Resource> resources = new ArrayList<>();
  private final List<Set<Long>> cleanedIdsByResource = new ArrayList<>();
  private final Set<Long> committedIds = ConcurrentHashMap.newKeySet();
  private final Set<Long> undoneIds = ConcurrentHashMap.newKeySet();

  CheckoutDriver(ClientConfig.Builder config) {
    client = QuorateClient.connect(config.build());
    for (int index = 0; index < RESOURCE_COUNT; index++) {
      Set<Long> cleanedIds = ConcurrentHashMap.newKeySet();
      cleanedIdsByResource.add(cleanedIds);
      resources.add(
          client.openResource(
              new ResourceName("stock-" + index),
              batch -> {
                cleanedIds.addAll(batch.cleanupTransactionIds());
                batch.undos().forEach(undo -> undoneIds.add(undo.transactionId()));
                return completedFuture(PhaseTwoReport.ALL_APPLIED);
              }));
    }
  }

  static ClientConfig.Builder configureClient(List<String> seeds) {
    return ClientConfig.builder()
        .setSeeds(seeds)
        .setConnectTimeout(TIMEOUT)
        .setBeginTimeout(TIMEOUT)
        .setRequestTimeout(TIMEOUT)
        .setLockWait(TIMEOUT);
  }

  QuorateClient getClient() {
    return client;
  }

  Set<Long> getCommittedIds() {
    return Set.copyOf(committedIds);
  }

  void commitTransactions(int transactionCount) {
    for (int index = 0; index < transactionCount; index++) {
      try (GlobalTransaction transaction = client.begin(TIMEOUT)) {
        LockKey key = LockKey.inNamespace("stock").addInteger(NEXT_ROW.incrementAndGet()).build();
        for (Resource resource : resources) {
          Branch branch = resource.openBranch(transaction.getContext());
          branch.acquire(List.of(key), List.of());
          branch.vote(BranchVote.PREPARED);
        }
        transaction.commit();
        committedIds.add(transaction.getId());
      }
    }
  }

  /** Runs {@code operation} while another thread commits transactions, none of which may fail. */
  void runUnderLoad(Operation operation) throws Exception {
    AtomicBoolean isFinished = new AtomicBoolean();
    var load =
        CompletableFuture.runAsync(
            () -> {
              do {
                commitTransactions(1);
              } while (!isFinished.get());
            },
            Thread::startVirtualThread);
    try {
      operation.run();
    } finally {
      isFinished.set(true);
    }
    load.join();
  }

  void assertAllSettledAsCommitted() {
    assertThat(committedIds).isNotEmpty();
    await()
        .atMost(TIMEOUT)
        .until(() -> cleanedIdsByResource.stream().allMatch(ids -> ids.containsAll(committedIds)));
    assertThat(undoneIds).doesNotContainAnyElementsOf(committedIds);
  }

  @Override
  public void close() {
    client.abort();
  }

  @FunctionalInterface
  interface Operation {
    void run() throws Exception;
  }
}
