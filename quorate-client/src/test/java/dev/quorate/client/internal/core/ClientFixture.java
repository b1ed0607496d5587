package dev.quorate.client.internal.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.Branch;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.QuorateException;
import dev.quorate.client.Resource;
import dev.quorate.client.TransactionContext;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.ResourceName;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A client of a {@link MockCluster} whose home group and resource group are 0, led by node 1. */
abstract class ClientFixture {
  static final Duration TIMEOUT = Duration.ofSeconds(5);
  static final List<LockKey> KEYS = List.of(LockKey.inNamespace("stock").addInteger(1).build());
  static final ResourceName RESOURCE_NAME =
      IntStream.range(0, MockCluster.GROUP_COUNT)
          .mapToObj(index -> new ResourceName("stock-" + index))
          .filter(name -> name.computeGroupId(MockCluster.GROUP_COUNT) == 0)
          .findFirst()
          .orElseThrow();

  final MockCluster cluster = new MockCluster(1);
  ClientCore client = cluster.connectClient(MockCluster.createConfig(), 0);

  GlobalTransaction beginTransaction() {
    return getResult(client.beginAsync(TIMEOUT));
  }

  Resource openResource() {
    return client.openResource(
        RESOURCE_NAME, batch -> CompletableFuture.completedFuture(PhaseTwoReport.ALL_APPLIED));
  }

  Branch openGrantedBranch(TransactionContext context) {
    Branch branch = openResource().openBranch(context);
    getResult(branch.acquireAsync(KEYS, List.of()));
    return branch;
  }

  <T> T getResult(CompletableFuture<T> future) {
    return cluster.runUntilDone(future).join();
  }

  QuorateException getFailure(CompletableFuture<?> future) {
    Throwable failure = getResult(future.handle((result, exception) -> exception));
    assertThat(failure).isInstanceOf(QuorateException.class);
    return (QuorateException) failure;
  }
}
