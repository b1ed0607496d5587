package dev.quorate.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.GroupRuntime;
import org.junit.jupiter.api.Test;

class ProposalsTest implements GroupRuntime {
  private static final int BEGINS_PER_MS = 3;
  private static final int DURATION_MS = 5_000;

  private long nowMs;
  private long lastIndex;

  @Test
  void slowDiskIsNotShed() {
    assertThat(measureAdmittedShare(/* turnMs= */ 2, /* commitDelayMs= */ 200)).isEqualTo(1);
  }

  @Test
  void sameDelayOnABusyLoopIsShed() {
    assertThat(measureAdmittedShare(/* turnMs= */ 40, /* commitDelayMs= */ 200)).isLessThan(0.5);
  }

  @Test
  void longQueueForTheDiskIsShed() {
    assertThat(measureAdmittedShare(/* turnMs= */ 2, /* commitDelayMs= */ 500)).isLessThan(0.5);
  }

  private double measureAdmittedShare(int turnMs, int commitDelayMs) {
    Proposals proposals = new Proposals(this);
    double admissionCount = 0;
    for (; nowMs < DURATION_MS; nowMs += turnMs) {
      long committedIndex = lastIndex + 1 - commitDelayMs / turnMs;
      if (committedIndex > 0) {
        proposals.take(committedIndex, nowMs);
      }
      for (int count = 0; count < BEGINS_PER_MS * turnMs; count++) {
        admissionCount += proposals.tryAdmitTransaction(nowMs) ? 1 : 0;
      }
      proposals.add().addBeginTimeoutsMs(1);
      proposals.finishTurn(nowMs);
    }
    return admissionCount / (BEGINS_PER_MS * DURATION_MS);
  }

  @Override
  public long getTimeMs() {
    return nowMs;
  }

  @Override
  public long append(byte[] payload) {
    return ++lastIndex;
  }

  @Override
  public void runAfterReadBarrier(Runnable action) {}

  @Override
  public void sendToGroup(int groupId, byte[] message) {}
}
