package dev.quorate.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.wire.LatencyReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntBinaryOperator;
import org.junit.jupiter.api.Test;

class SlowNodeDetectorTest {
  private final SlowNodeDetector detector = new SlowNodeDetector();
  private List<Integer> memberIds = List.of(1, 2, 3);
  private long nowMs;

  @Test
  void verdictTakesOneSecond() {
    reportRoundTrips(SlowNodeDetectorTest::getCongestedRoundTripUs, 900);
    assertThat(detector.listSlowAgesMs(nowMs)).isEmpty();

    reportRoundTrips(SlowNodeDetectorTest::getCongestedRoundTripUs, 100);
    assertThat(detector.listSlowAgesMs(nowMs)).isEqualTo(Map.of(1, 0));
  }

  @Test
  void oneSlowLinkLeavesBothEndsAQuorum() {
    reportRoundTrips((first, second) -> first + second == 3 ? 50_000 : 300, 10_000);

    assertThat(detector.listSlowAgesMs(nowMs)).isEmpty();
  }

  @Test
  void nodeInAnotherZoneOfTheRegionIsNotSlow() {
    reportRoundTrips((first, second) -> first == 1 || second == 1 ? 3_000 : 100, 60_000);

    assertThat(detector.listSlowAgesMs(nowMs)).isEmpty();
  }

  @Test
  void twoOfFiveNodesAreSlowIfTheyAreFarFromTheOthers() {
    memberIds = List.of(1, 2, 3, 4, 5);
    reportRoundTrips((first, second) -> (first <= 2) == (second <= 2) ? 300 : 50_000, 1_000);

    assertThat(detector.listSlowAgesMs(nowMs)).containsOnlyKeys(1, 2);
  }

  @Test
  void quarantineGrowsWithEachFailedReturnUntilTheProbationEnds() {
    assertThat(measureQuarantineMinutes()).isEqualTo(1);
    assertThat(measureQuarantineMinutes()).isEqualTo(4);
    assertThat(measureQuarantineMinutes()).isEqualTo(16);
    assertThat(measureQuarantineMinutes()).isEqualTo(60);

    reportRoundTrips((_, _) -> 300, 11 * 60_000);
    assertThat(measureQuarantineMinutes()).isEqualTo(1);
  }

  @Test
  void onlyTheMostRecentlySlowMinorityIsAvoided() {
    SlowNodes slowNodes = new SlowNodes(Map.of(1, 30_000, 2, 0, 3, 5_000));

    assertThat(slowNodes.listAvoidedMembers(List.of(1, 2, 3))).containsExactly(2);
    assertThat(slowNodes.listAvoidedMembers(List.of(1, 2, 3, 4, 5))).containsExactly(2, 3);
    assertThat(slowNodes.listAvoidedMembers(List.of(2))).isEmpty();
  }

  /** Node 1 is congested. */
  private static int getCongestedRoundTripUs(int firstId, int secondId) {
    return firstId == 1 || secondId == 1 ? 50_000 : 300;
  }

  private long measureQuarantineMinutes() {
    reportRoundTrips(SlowNodeDetectorTest::getCongestedRoundTripUs, 1_000);
    long startMs = nowMs;
    while (detector.listSlowAgesMs(nowMs).containsKey(1)) {
      reportRoundTrips((_, _) -> 300, 1_000);
    }
    return (nowMs - startMs) / 60_000;
  }

  private void reportRoundTrips(IntBinaryOperator roundTripsUs, long durationMs) {
    Map<Integer, LatencyReport> reports = new HashMap<>();
    for (int nodeId : memberIds) {
      LatencyReport.Builder report = LatencyReport.newBuilder();
      memberIds.stream()
          .filter(peerId -> peerId != nodeId)
          .forEach(
              peerId -> report.putRoundTripsUs(peerId, roundTripsUs.applyAsInt(nodeId, peerId)));
      reports.put(nodeId, report.build());
    }
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
      nowMs += 100;
      detector.recordInterval(List.of(memberIds), reports, nowMs);
    }
  }
}
