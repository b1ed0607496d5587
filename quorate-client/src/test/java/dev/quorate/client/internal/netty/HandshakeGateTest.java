package dev.quorate.client.internal.netty;

import static dev.quorate.client.internal.netty.HandshakeGate.MAX_RUNNING_COUNT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HandshakeGateTest {
  private long nowMs;
  private final HandshakeGate gate = new HandshakeGate(() -> MILLISECONDS.toNanos(nowMs));
  private final List<HandshakeGate.Handshake> handshakes = new ArrayList<>();
  private final List<Integer> startedIndexes = new ArrayList<>();

  @Test
  void excessHandshakesStartInOrderAndAClosedOneNever() {
    requestHandshakes(MAX_RUNNING_COUNT + 3);
    assertThat(startedIndexes).hasSize(MAX_RUNNING_COUNT);

    handshakes.get(MAX_RUNNING_COUNT).endHandshake(/* hasSucceeded= */ false);
    handshakes.get(0).endHandshake(/* hasSucceeded= */ true);

    assertThat(startedIndexes).hasSize(MAX_RUNNING_COUNT + 1).endsWith(MAX_RUNNING_COUNT + 1);
  }

  @Test
  void handshakeIsDelayedOnlyWhileOthersWaitAndSucceed() {
    requestHandshakes(MAX_RUNNING_COUNT);
    assertThat(handshakes.get(1).isDelayedByOthers()).isFalse();

    requestHandshakes(3);
    HandshakeGate.Handshake last = handshakes.get(handshakes.size() - 1);
    assertThat(last.isDelayedByOthers()).isTrue();
    nowMs += 500;
    handshakes.get(0).endHandshake(/* hasSucceeded= */ false);
    assertThat(last.isDelayedByOthers()).isFalse();

    handshakes.get(1).endHandshake(/* hasSucceeded= */ true);
    assertThat(last.isDelayedByOthers()).isTrue();
  }

  @Test
  void stalledHandshakesFreeTheirPermitsAfterASecond() {
    requestHandshakes(MAX_RUNNING_COUNT + 1);
    nowMs += 1_000;

    assertThat(handshakes.get(MAX_RUNNING_COUNT).isDelayedByOthers()).isFalse();
    assertThat(startedIndexes).hasSize(MAX_RUNNING_COUNT + 1);
  }

  private void requestHandshakes(int count) {
    for (int offset = 0; offset < count; offset++) {
      int index = handshakes.size();
      handshakes.add(gate.requestHandshake(() -> startedIndexes.add(index)));
    }
  }
}
