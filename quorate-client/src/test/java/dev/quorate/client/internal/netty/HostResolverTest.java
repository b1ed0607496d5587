package dev.quorate.client.internal.netty;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.ServerAddress;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class HostResolverTest {
  private final HostResolver localhostResolver = new HostResolver();

  /** The JVM's cache returns the same object, and its resolver a new one. */
  @Test
  void answerIsCachedForOneSecond() {
    InetAddress first = resolveLocalhost(SECONDS.toNanos(5));

    assertThat(resolveLocalhost(SECONDS.toNanos(6) - 1)).isSameAs(first);
    assertThat(resolveLocalhost(SECONDS.toNanos(6))).isEqualTo(first).isNotSameAs(first);
  }

  @ParameterizedTest
  @CsvSource({"n1, 16", "db1, 8", "srv1, 4", "node1, 2", "quorate-1, 1"})
  void addressOfAShortNameIsRefreshedAtEvenIntervals(String host, long expectedIntervalS) {
    for (long startS = 0; startS < 32; startS++) {
      assertThat(measureLongestRefreshIntervalS(host, startS)).isEqualTo(expectedIntervalS);
    }
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void addressOfANameWithTwoLettersIsRefreshedWithinTwoSeconds() {
    assertThat(measureLongestRefreshIntervalS("db1", 0)).isLessThanOrEqualTo(2);
  }

  /** Resolves {@code host} every second, through a cache with the JVM's default of 30 s. */
  private static long measureLongestRefreshIntervalS(String host, long startS) {
    HostResolver resolver = new HostResolver();
    Map<String, Long> expiriesS = new HashMap<>();
    long refreshS = startS;
    long longestIntervalS = 0;
    for (long nowS = startS; nowS < 200; nowS++) {
      String spelling = resolver.selectSpelling(host, SECONDS.toNanos(nowS));
      if (nowS >= expiriesS.getOrDefault(spelling, 0L)) {
        expiriesS.put(spelling, nowS + 30);
        longestIntervalS = Math.max(longestIntervalS, nowS - refreshS);
        refreshS = nowS;
      }
    }
    return longestIntervalS;
  }

  private InetAddress resolveLocalhost(long nowNanos) {
    return localhostResolver
        .resolveAddress(new ServerAddress("localhost", 7450), nowNanos)
        .getAddress();
  }
}
