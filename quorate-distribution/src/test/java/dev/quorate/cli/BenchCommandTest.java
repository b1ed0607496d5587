package dev.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BenchCommandTest extends EndToEndFixture {
  private static final String TINY_WORKLOAD =
      """
      name = "tiny <&>"
      load.phases = [{ duration_s = 3, rate_per_s = 50 }]
      topology = { replicas_per_group = 1, stock = { databases = 1, instances = 2 } }
      keys.stock = { service = "stock", row_count = 1000 }
      [[transaction]]
      name = "sale"
      timeout_ms = 60000
      branches = [{ service = "stock", table = "stock", statement = "counter_delta", delta = -1 }]
      """;

  /** The short workloads bound no latency, so they pass on a small or busy machine. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "contention.toml",
        "contention.toml --reservable --tls",
        "coordinator_faults.toml",
        "service_faults.toml",
        "service_faults.toml --participants=memory --nodes=4",
        "service_faults.toml --participants=postgresql",
        "failover_backlog.toml",
        "growth.toml --participants=postgresql",
        "contention.toml --participants=mariadb",
      })
  void shortWorkloadIsSafe(String arguments) throws IOException {
    String[] command =
        ("bench " + arguments + " --audit --groups=3 --jvm-option=-XX:TieredStopAtLevel=1")
            .split(" ");
    command[1] = getWorkloadPath("short/" + command[1]);

    JsonNode report = launcher.runCommand(0, command).parseLastLine();

    assertThat(report.get("safety_violation_count").asLong()).isZero();
    assertThat(report.get("settled_per_s").asDouble()).isPositive();
  }

  @Test
  void missedExpectationsAreReportedAndSaved() throws Exception {
    Files.writeString(
        directory.resolve("tiny.toml"),
        TINY_WORKLOAD
            + """
        [[fault]]
        at_s = 100
        kind = "kill"
        target = "leader"
        duration_s = 1
        [expect]
        final_values = { stock = 7 }
        subset = [{ select = "hot" }, { select = "all", max_p99_ms = 0 }, { select = "sale", level = "target", min_commits_per_s = 1000 }]
        """);

    JsonNode report =
        launcher.runCommand(1, "bench", "tiny.toml", "--output", "result").parseLastLine();

    assertThat(report.fieldNames())
        .toIterable()
        .contains(
            "workload",
            "offered_per_s",
            "settled_per_s",
            "commit_share",
            "p50_ms",
            "p99_ms",
            "p999_ms",
            "max_begin_ms",
            "max_outage_ms",
            "failover_p99_ms",
            "coordinator_cpu_us_per_transaction",
            "total_cpu_us_per_transaction",
            "max_coordinator_rss_gib",
            "safety_violation_count",
            "failed_expectations",
            "missed_targets",
            "subsets");
    assertThat(report.get("failover_p99_ms").isNull()).isTrue();
    assertThat(report.get("begin_p50_ms").asDouble()).isPositive();
    assertThat(report.get("floor_ms").asDouble()).isPositive();
    assertThat(report.get("failed_expectations")).hasSize(4);
    assertThat(report.get("failed_expectations").toString())
        .contains(
            "fault[0]",
            "subset[0] (hot): the subset is empty",
            "max_p99_ms = 0",
            "final_values.stock = 7");
    assertThat(report.get("missed_targets").toString()).contains("min_commits_per_s = 1000");
    assertThat(directory.resolve("result/report.json"))
        .content()
        .isEqualToIgnoringNewLines(report.toString());
    assertThat(
            DocumentBuilderFactory.newDefaultInstance()
                .newDocumentBuilder()
                .parse(directory.resolve("result/timeline.svg").toFile())
                .getDocumentElement()
                .getTextContent())
        .contains("tiny <&>", "committed");
    assertThat(launcher.runCommand(0, "history", "result").readOutput()).contains("COMMITTED");
  }

  @Test
  void usageErrorsNameTheirCause() throws IOException {
    Files.writeString(directory.resolve("tiny.toml"), TINY_WORKLOAD);
    Files.writeString(directory.resolve("bad.toml"), TINY_WORKLOAD + "wieght = 1\n");

    assertThat(launcher.runCommand(2, "bench", "bad.toml").readErrors())
        .contains("transaction[0].wieght: unknown field");
    assertThat(launcher.runCommand(2, "bench", "absent.toml").readErrors())
        .contains("absent.toml: the file does not exist");
    assertThat(launcher.runCommand(2, "bench", "tiny.toml", "--scale", "0").readErrors())
        .contains("--scale");
    assertThat(
            launcher.runCommand(2, "bench", "tiny.toml", "--participants", "oracle").readErrors())
        .contains("--participants");
    assertThat(launcher.runCommand(2, "bench", "tiny.toml", "--output", ".").readErrors())
        .contains("neither empty");
    assertThat(
            launcher
                .runCommand(2, "bench", getWorkloadPath("flash_sale.toml"), "--rate", "10")
                .readErrors())
        .contains("one phase");
    assertThat(directory.resolve("tiny.toml")).exists();
  }
}
