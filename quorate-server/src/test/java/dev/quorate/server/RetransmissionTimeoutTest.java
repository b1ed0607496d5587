package dev.quorate.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.module.ModuleDescriptor.Version;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class RetransmissionTimeoutTest {
  private static final int DEFAULT_MIN_TIMEOUT_MS = 200;

  @Test
  void bothEndsOfAConnectionRetransmitBeforeTheKernelsDefault(@TempDir Path directory)
      throws IOException {
    assumeTrue(
        OS.LINUX.isCurrentOs()
            && Version.parse(System.getProperty("os.version").split("[^0-9.]", 2)[0])
                    .compareTo(Version.parse("6.15"))
                >= 0,
        "TCP_RTO_MIN_US needs Linux 6.15");
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1, 1);
        CheckoutDriver driver =
            new CheckoutDriver(CheckoutDriver.configureClient(cluster.getSeeds()))) {
      int port = cluster.getConfig(1).getAdvertisedAddress().port();

      await()
          .atMost(CheckoutDriver.TIMEOUT)
          .untilAsserted(
              () -> {
                driver.commitTransactions(1);
                for (String end : List.of("sport", "dport")) {
                  assertThat(readTimeoutsMs(end + " = :" + port))
                      .anyMatch(timeoutMs -> timeoutMs < DEFAULT_MIN_TIMEOUT_MS);
                }
              });
    }
  }

  private static List<Integer> readTimeoutsMs(String socketFilter) throws IOException {
    Process process =
        new ProcessBuilder("ss", "-tin", "state", "established", socketFilter).start();
    return Pattern.compile(" rto:(\\d+)")
        .matcher(new String(process.getInputStream().readAllBytes(), UTF_8))
        .results()
        .map(match -> Integer.parseInt(match.group(1)))
        .toList();
  }
}
