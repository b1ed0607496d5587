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

  private void writeAddressFile(String roles) throws IOException {
    Files.writeString(
        directory.resolve("addresses.toml"),
        roles + "control_port = " + Ports.allocateAddress(Ports.LOOPBACK_HOST).port() + "\n");
    launcher.runCommand(
        0, "bench", WORKLOAD, "--addresses=addresses.toml", "--prepare", "--groups=3");
  }

  private RunningCommand startMachine(String hostName, String outputDirectory) throws IOException {
    return launcher.startCommand(
        "bench",
        WORKLOAD,
        "--addresses=addresses.toml",
        "--host=" + hostName,
        "--output=" + outputDirectory,
        "--audit",
        "--rate=60",
        "--duration=25",
        "--jvm-option=-XX:TieredStopAtLevel=1");
  }

  private static void assertSafe(JsonNode report) {
    assertThat(report.get("safety_violation_count").asLong()).isZero();
    assertThat(report.get("settled_per_s").asDouble()).isPositive();
    assertThat(report.get("setup").get("tls").asBoolean()).isTrue();
  }
}
