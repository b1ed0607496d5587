package dev.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.quorate.testkit.cluster.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Each loopback address plays one machine, which only Linux allows without configuration. */
@EnabledOnOs(OS.LINUX)
class DistributedBenchTest extends EndToEndFixture {
  private static final String WORKLOAD = getWorkloadPath("short/contention.toml");
  private static final String SPREAD_WORKLOAD =
      """
      name = "spread"
      seed = 1
      warmup_s = 4
      [load]
      phases = [{ duration_s = 10, rate_per_s = 200 }]
      [topology]
      replicas_per_group = 3
      order = { databases = 2, instances = 4 }
      stock = { databases = 3, instances = 6 }
      [keys]
      orders = { service = "order", distribution = "unique" }
      stock = { service = "stock", row_count = 9000, distribution = "zipf", exponent = 0.5 }
      [[transaction]]
      name = "sale"
      weight = 1
      business_rollback_share = 0.02
      branches = [
        { table = "orders", statement = "insert" },
        { table = "stock", statement = "counter_delta", rows = [1, 2], delta = -1 },
      ]
      """;

  @Test
  void runSurvivesReplacementOfCoordinatorMachine() throws IOException {
    writeAddressFile(
        """
        coordinators = ["%s", "%s", "%s"]
        load = ["127.0.0.1", "127.0.0.2"]
        services = ["127.0.0.2", "127.0.0.3"]
        """
            .formatted(
                Ports.allocateAddress("127.0.0.1"),
                Ports.allocateAddress("127.0.0.3"),
                Ports.allocateAddress("127.0.0.4")));
    List<RunningCommand> machines = new ArrayList<>();
    for (int index = 1; index <= 4; index++) {
      machines.add(startMachine("127.0.0." + index, "output-" + index));
    }
    machines.getFirst().awaitOutput("commits/s");

    machines.removeLast().killProcess();
    machines.add(startMachine("127.0.0.4", "replacement"));

    machines.forEach(machine -> machine.assertExitCode(0));
    assertSafe(machines.getFirst().parseLastLine());
    assertThat(directory.resolve("replacement/logs/coordinator-3.log"))
        .content()
        .contains("RECOVERING");
  }

  @Test
  void runUsesExternallyStartedCluster() throws IOException {
    launcher.runCommand(
        0,
        "init",
        "--nodes",
        Ports.allocateAddress(Ports.LOOPBACK_HOST).toString(),
        "--groups",
        "2");
    launcher.runCommand(0, "init", "cluster/node-1.toml");
    launcher.startCommand("server", "cluster/node-1.toml");
    writeAddressFile("load = [\"127.0.0.1\"]\n");

    JsonNode report = startMachine("127.0.0.1", "output").assertExitCode(0).parseLastLine();

    assertSafe(report);
    assertThat(report.get("coordinator_cpu_us_per_transaction").isNull()).isTrue();
  }

  @Test
  void memoryParticipantsRunOnSeveralLoadMachines() throws IOException {
    writeAddressFile(
        """
        coordinators = ["%s", "%s", "%s"]
        load = ["127.0.0.1", "127.0.0.2"]
        """
            .formatted(
                Ports.allocateAddress("127.0.0.1"),
                Ports.allocateAddress("127.0.0.1"),
                Ports.allocateAddress("127.0.0.2")));
    Files.writeString(directory.resolve("spread.toml"), SPREAD_WORKLOAD);
    List<RunningCommand> machines = new ArrayList<>();
    for (int index = 1; index <= 2; index++) {
      machines.add(
          startBench(
              "spread.toml", "127.0.0." + index, "output-" + index, "--participants=memory"));
    }

    machines.forEach(machine -> machine.assertExitCode(0));
    JsonNode report = machines.getFirst().parseLastLine();
    assertSafe(report);
    assertThat(report.get("settled_per_s").asDouble()).isBetween(140.0, 240.0);
  }

  private void writeAddressFile(String roles) throws IOException {
    Files.writeString(
        directory.resolve("addresses.toml"),
        roles + "control_port = " + Ports.allocateAddress(Ports.LOOPBACK_HOST).port() + "\n");
    launcher.runCommand(
        0, "bench", WORKLOAD, "--addresses=addresses.toml", "--prepare", "--groups=3");
  }

  private RunningCommand startMachine(String hostName, String outputDirectory) throws IOException {
    return startBench(WORKLOAD, hostName, outputDirectory, "--rate=60", "--duration=25");
  }

  private RunningCommand startBench(
      String workload, String hostName, String outputDirectory, String... options)
      throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "bench",
                workload,
                "--addresses=addresses.toml",
                "--host=" + hostName,
                "--output=" + outputDirectory,
                "--audit",
                "--jvm-option=-XX:TieredStopAtLevel=1"));
    arguments.addAll(List.of(options));
    return launcher.startCommand(arguments.toArray(String[]::new));
  }

  private static void assertSafe(JsonNode report) {
    assertThat(report.get("safety_violation_count").asLong()).isZero();
    assertThat(report.get("settled_per_s").asDouble()).isPositive();
    assertThat(report.get("setup").get("tls").asBoolean()).isTrue();
  }
}
