package dev.quorate.coordinator.admission;

import static dev.quorate.protocol.AdmissionWindow.IDLE_LIMIT;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClientBacklogsTest {
  private final ClientBacklogs backlogs = new ClientBacklogs();

  @Test
  void latestReportOfEachClientCountsForOneSecond() {
    backlogs.recordReport(/* initiatorToken= */ 1, 200, /* nowMs= */ 0);
    backlogs.recordReport(/* initiatorToken= */ 2, 30, /* nowMs= */ 0);
    backlogs.recordReport(/* initiatorToken= */ 1, 100, /* nowMs= */ 500);

    assertThat(backlogs.countAdmissibleBegins(1_000)).isEqualTo(130);
    assertThat(backlogs.countAdmissibleBegins(1_001)).isEqualTo(100);
  }

  @Test
  void backlogIsAdmittedOnlyWhileTheLeaderKeepsUp() {
    backlogs.recordReport(/* initiatorToken= */ 1, 4_000, /* nowMs= */ 0);

    assertThat(countAfterThreeIntervals(/* leaderDelayMs= */ 0)).isEqualTo(4_000);
    assertThat(countAfterThreeIntervals(/* leaderDelayMs= */ 100)).isEqualTo(IDLE_LIMIT);
  }

  private long countAfterThreeIntervals(long leaderDelayMs) {
    for (int count = 0; count < 3; count++) {
      backlogs.recordLeaderDelay(leaderDelayMs);
      backlogs.adjustLimit();
    }
    return backlogs.countAdmissibleBegins(0);
  }
}
