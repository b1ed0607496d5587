package dev.quorate.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.raft.Role;
import org.junit.jupiter.api.Test;

final class ReplayProgressTest {
  private final ReplayProgress progress = new ReplayProgress();

  @Test
  void entriesThatCommitDuringTheReplayDoNotProlongIt() {
    progress.recordGroup(0, Role.FOLLOWER, 100, 10);
    assertThat(progress.mustListen()).isFalse();
    progress.recordGroup(0, Role.FOLLOWER, 120, 99);
    assertThat(progress.mustListen()).isFalse();
    progress.recordGroup(0, Role.FOLLOWER, 140, 100);
    assertThat(progress.mustListen()).isTrue();
  }

  @Test
  void leaderListensWhileAnotherGroupReplays() {
    progress.recordGroup(0, Role.FOLLOWER, 100, 10);
    progress.recordGroup(1, Role.LEADER, 100, 100);
    assertThat(progress.mustListen()).isTrue();
  }
}
