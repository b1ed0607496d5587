package dev.quorate.client.internal.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.ClientConfig;
import dev.quorate.client.ClientRuntime;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.OutcomeUnknownException;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.client.Resource;
import dev.quorate.client.TransactionContext;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.ResourceName;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import javax.net.ServerSocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NettyRuntimeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final LockKey KEY = LockKey.inNamespace("t").addBytes(new byte[200]).build();

  private MockNode node;

  @BeforeEach
  void startNode() throws IOException {
    node = new MockNode(ServerSocketFactory.getDefault());
  }

  @AfterEach
  void assertNoThreadOrSocketRemains() throws IOException {
    try (MockNode closing = node) {
      await().atMost(TIMEOUT).until(node.sockets::isEmpty);
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(Thread.getAllStackTraces().keySet())
                      .noneMatch(thread -> thread.getName().startsWith("quorate-")));
    }
  }

  @Test
  void concurrentCheckoutsSurviveConnectionResets() throws IOException {
    ExecutorService threads = Executors.newFixedThreadPool(8);
    try (QuorateClient client = QuorateClient.connect(node.createConfig().build());
        Resource resource = openResource(client)) {
      List<CompletableFuture<Void>> checkouts =
          IntStream.range(0, 2_000)
              .mapToObj(
                  index ->
                      CompletableFuture.runAsync(
                          () -> runCheckout(client, resource, List.of(KEY)), threads))
              .toList();
      for (int index = 0; index < checkouts.size(); index += 200) {
        checkouts.get(index).join();
        node.closeConnections();
      }
      assertThat(CompletableFuture.allOf(checkouts.toArray(CompletableFuture[]::new)))
          .succeedsWithin(TIMEOUT);
    } finally {
      threads.shutdown();
    }
  }

  @Test
  void largestAcquireFitsInOneFrame() {
    try (QuorateClient client = QuorateClient.connect(node.createConfig().build());
        Resource resource = openResource(client)) {
      runCheckout(client, resource, Collections.nCopies(Limits.MAX_KEY_COUNT, KEY));
    }
  }

  @Test
  void interruptedCommitIsUnknown() {
    node.script.commitStatus = null;
    QuorateClient client = QuorateClient.connect(node.createConfig().build());
    try (GlobalTransaction transaction = client.begin(TIMEOUT)) {
      Thread.currentThread().interrupt();
      assertThatThrownBy(transaction::commit).isInstanceOf(OutcomeUnknownException.class);
      assertThat(Thread.interrupted()).isTrue();
    } finally {
      client.abort();
    }
  }

  @Test
  void newClientDoesNotUseTheLastAddressOfADeletedName() {
    AtomicBoolean isNameDeleted = new AtomicBoolean();
    NettyEnvironment.HostLookup lookup =
        address ->
            isNameDeleted.get()
                ? InetSocketAddress.createUnresolved(address.host(), address.port())
                : new InetSocketAddress(InetAddress.getLoopbackAddress(), address.port());
    ClientConfig.Builder config =
        node.createConfig().setSeeds(List.of("localhost:" + node.getPort()));
    try (NettyRuntime runtime = new NettyRuntime(1, eventLoops -> lookup)) {
      runtime.connect(config.build()).close();
      isNameDeleted.set(true);

      assertThatThrownBy(
              () -> runtime.connect(config.setConnectTimeout(Duration.ofSeconds(2)).build()))
          .isInstanceOf(QuorateException.class);
    }
  }

  @Test
  void blockingCallRunsNoQueuedTaskOfItsForkJoinWorker() {
    node.script.acquireStatus = null;
    ForkJoinPool pool = new ForkJoinPool(1);
    try (QuorateClient client = QuorateClient.connect(node.createConfig().build())) {
      Resource resource = openResource(client);
      CompletableFuture<Boolean> taskHasContext = new CompletableFuture<>();
      CompletableFuture<Thread> worker = new CompletableFuture<>();
      pool.execute(
          () -> {
            try (GlobalTransaction transaction = client.begin(TIMEOUT)) {
              var unused =
                  taskHasContext.completeAsync(() -> TransactionContext.getCurrent() != null, pool);
              Branch branch = resource.openBranch(transaction.getContext());
              worker.complete(Thread.currentThread());
              assertThatThrownBy(() -> branch.acquire(List.of(KEY), List.of()))
                  .isInstanceOf(QuorateException.class);
            }
          });
      await()
          .atMost(TIMEOUT)
          .until(() -> worker.isDone() && LockSupport.getBlocker(worker.join()) != null);
      client.abort();

      assertThat(taskHasContext).succeedsWithin(TIMEOUT).isEqualTo(false);
    } finally {
      pool.shutdown();
    }
  }

  @Test
  void runtimeClosesItsClients() {
    ClientRuntime runtime = ClientRuntime.create(2);
    List<QuorateClient> clients =
        IntStream.range(0, 20)
            .mapToObj(index -> runtime.connect(node.createConfig().build()))
            .toList();
    clients.forEach(client -> client.begin(TIMEOUT).commit());
    runtime.close();

    assertThatThrownBy(() -> clients.get(0).begin(TIMEOUT)).hasMessage("The client is closed");
    assertThatThrownBy(() -> runtime.connect(node.createConfig().build()))
        .hasMessage("The client runtime is closed");
    clients.forEach(QuorateClient::close);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ffffffff", "7fffffff", "00000002ffff", "0000000901"})
  void malformedFrameFailsConnect(String hexBytes) {
    node.malformedWelcome = HexFormat.of().parseHex(hexBytes);
    var config = node.createConfig().setConnectTimeout(Duration.ofMillis(300)).build();

    assertThatThrownBy(() -> QuorateClient.connect(config))
        .isInstanceOf(QuorateException.class)
        .hasMessageContaining("No seed answered within 300 ms: {localhost:");
  }

  private static Resource openResource(QuorateClient client) {
    return client.openResource(
        new ResourceName("stock"),
        batch -> CompletableFuture.completedFuture(PhaseTwoReport.ALL_APPLIED));
  }

  private static void runCheckout(QuorateClient client, Resource resource, List<LockKey> keys) {
    try (GlobalTransaction transaction = client.begin(TIMEOUT)) {
      assertThat(TransactionContext.getCurrent()).isSameAs(transaction.getContext());
      Branch branch = resource.openBranch(transaction.getContext());
      branch.acquire(keys, List.of());
      branch.vote(BranchVote.PREPARED);
      transaction.commit();
    }
    assertThat(TransactionContext.getCurrent()).isNull();
  }
}
