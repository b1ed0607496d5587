package dev.quorate.testkit.participant.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.BranchWrite;
import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.participant.BranchCall;
import dev.quorate.testkit.participant.BranchCallback;
import dev.quorate.testkit.workload.Statement;
import io.netty.channel.EventLoopGroup;
import it.unimi.dsi.fastutil.longs.LongList;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class HostConnectionTest {
  private static final BranchCall CALL =
      new BranchCall(
          42,
          "header",
          1,
          new BranchWrite(2, 3, Statement.COUNTER_DELTA, -5, LongList.of(9, 4)),
          70);
  private static final int ANSWERING_INSTANCE = 0;
  private static final int SILENT_INSTANCE = 1;

  private final BlockingQueue<BranchCall> receivedCalls = new LinkedBlockingQueue<>();
  private final EventLoopGroup eventLoops = Transport.startEventLoops("test", 1);
  private final BranchServer server =
      new BranchServer(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1, this::startBranch);
  private final HostConnection connection =
      new HostConnection(eventLoops.next(), server.getAddress());

  @BeforeEach
  void awaitConnection() {
    connection.awaitFirstAttempt();
  }

  @AfterEach
  void stopThreads() {
    Transport.stopEventLoops(eventLoops);
    server.close();
  }

  @Test
  void concurrentCallsRunOnceAndGetTheirResults() {
    List<CompletableFuture<BranchResult>> results =
        IntStream.range(0, 5_000)
            .parallel()
            .mapToObj(_ -> callBranch(ANSWERING_INSTANCE, HistoryClock.NEVER))
            .toList();

    assertThat(results).allMatch(result -> result.join() == BranchResult.REJECTED);
    assertThat(receivedCalls).hasSize(5_000).containsOnly(CALL);
  }

  @Test
  void callWithoutResponseEndsAtItsDeadline() {
    assertThat(callBranch(SILENT_INSTANCE, HistoryClock.getTimeUs()).join())
        .isEqualTo(BranchResult.NO_RESPONSE);
  }

  @Test
  void onlyCallsThatWereNeverSentAreUnreachable() throws InterruptedException {
    CompletableFuture<BranchResult> sentCall = callBranch(SILENT_INSTANCE, HistoryClock.NEVER);
    receivedCalls.take();

    server.close();

    assertThat(sentCall.join()).isEqualTo(BranchResult.NO_RESPONSE);
    assertThat(callBranch(ANSWERING_INSTANCE, HistoryClock.NEVER).join())
        .isEqualTo(BranchResult.UNREACHABLE);
    assertThat(connection.isResponsive()).isFalse();
  }

  private void startBranch(int instanceIndex, BranchCall call, BranchCallback callback) {
    receivedCalls.add(call);
    if (instanceIndex == ANSWERING_INSTANCE) {
      callback.handleFailure(BranchResult.REJECTED);
    }
  }

  private CompletableFuture<BranchResult> callBranch(int instanceIndex, long deadlineUs) {
    CompletableFuture<BranchResult> result = new CompletableFuture<>();
    connection.callBranch(
        instanceIndex, CALL, deadlineUs, (branchResult, _) -> result.complete(branchResult));
    return result;
  }
}
