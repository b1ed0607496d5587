package dev.quorate.server.core;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NodeFencesTest {
  private static final int NODE_ID = 4;
  private static final long COMMAND_ID = 1;

  /** The command pauses within its last round of renewals, and again before its last request. */
  @Test
  void otherNodesKeepTheirFenceFor30SecondsAfterAnAcceptedRemoval() {
    int acceptedCount = 0;
    for (long renewalS = 0; renewalS < 150; renewalS++) {
      for (long removalS = renewalS; removalS < 300; removalS++) {
        NodeFences recipient = createFencesAtTimeZero();
        NodeFences other = createFencesAtTimeZero();

        if (recipient.renewFence(NODE_ID, COMMAND_ID, SECONDS.toNanos(renewalS))
            && recipient.isFenceCurrent(NODE_ID, COMMAND_ID, SECONDS.toNanos(removalS))) {
          acceptedCount++;
          assertThat(other.isNodeFenced(NODE_ID, SECONDS.toNanos(removalS + 30))).isTrue();
        }
      }
    }
    assertThat(acceptedCount).isEqualTo(45 * 45);
  }

  @Test
  void secondCommandDoesNotRenewTheExpiredFenceOfTheFirst() {
    NodeFences fences = createFencesAtTimeZero();
    long nowNanos = SECONDS.toNanos(120);
    assertThat(fences.isNodeFenced(NODE_ID, nowNanos)).isFalse();

    assertThat(fences.renewFence(NODE_ID, COMMAND_ID + 1, nowNanos)).isFalse();

    assertThat(fences.isNodeFenced(NODE_ID, nowNanos)).isTrue();
    assertThat(fences.isFenceCurrent(NODE_ID, COMMAND_ID, nowNanos)).isFalse();
  }

  private static NodeFences createFencesAtTimeZero() {
    NodeFences fences = new NodeFences();
    assertThat(fences.renewFence(NODE_ID, COMMAND_ID, 0)).isFalse();
    return fences;
  }
}
