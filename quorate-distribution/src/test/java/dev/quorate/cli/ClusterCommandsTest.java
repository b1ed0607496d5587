package dev.quorate.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.Outcome;
import dev.quorate.client.QuorateClient;
import dev.quorate.server.config.Address;
import dev.quorate.testkit.cluster.Ports;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class ClusterCommandsTest extends EndToEndFixture {

  @Test
  void initializedClusterServesOverTlsAndSurvivesTermination() throws IOException {
    initializeCluster(allocateAddresses(3));
    List<RunningCommand> servers = startNodes(1, 2, 3);
    long transactionId = commitTransaction(directory.resolve("cluster/client.toml"));

    servers.getFirst().terminateProcess();

    assertCommitted(directory.resolve("cluster/client.toml"), transactionId);
    await()
        .atMost(RunningCommand.TIMEOUT)
        .untilAsserted(
            () -> {
              assertThat(
                      launcher
                          .runCommand(0, "status", "--config", "cluster/operator.toml")
                          .readOutput())
                  .contains("is degraded", "unreachable");
              assertThat(
                      launcher
                          .runCommand(0, "status", "-c", "cluster/operator.toml", "--json")
                          .parseLastLine()
                          .get("groups"))
                  .hasSize(3)
                  .allMatch(group -> group.get("leader_node_id").asInt() > 1);
            });
  }

  @Test
  void clusterRestartsAfterItsFilesChangedTheirPermissions() throws Exception {
    initializeCluster(allocateAddresses(3));
    List<RunningCommand> servers = startNodes(1, 2, 3);
    long transactionId = commitTransaction(directory.resolve("cluster/client.toml"));
    servers.forEach(RunningCommand::killProcess);

    ProcessBuilder chmod = new ProcessBuilder("chmod", "-R", "g+rwX", "node-1", "node-2", "node-3");
    assertThat(chmod.directory(directory.resolve("cluster").toFile()).start().waitFor()).isZero();
    startNodes(1, 2, 3);

    assertCommitted(directory.resolve("cluster/client.toml"), transactionId);
  }

  @Test
  @EnabledOnOs(value = OS.LINUX, disabledReason = "It needs several loopback addresses")
  void nodesAreFoundUnderNewAddressesBeforeTheDefaultDnsCacheExpires() throws IOException {
    Path hostsFile = directory.resolve("hosts");
    launcher.addJvmOption("-Djdk.net.hosts.file=" + hostsFile);
    Files.writeString(hostsFile, "127.0.0.1 first\n127.0.0.1 second\n127.0.0.1 third\n");
    initializeCluster(
        Stream.of("first", "second", "third")
            .map(host -> host + ":" + Ports.allocateAddress(Ports.LOOPBACK_HOST).port())
            .collect(joining(",")));
    List<RunningCommand> servers = startNodes(1, 2, 3);
    awaitStatus("is healthy", RunningCommand.TIMEOUT);
    servers.subList(1, 3).forEach(RunningCommand::killProcess);

    Files.writeString(hostsFile, "127.0.0.1 first\n127.0.0.2 second\n127.0.0.3 third\n");
    startNodes(2, 3);

    awaitStatus("is healthy", Duration.ofSeconds(15));
  }

  @Test
  void connectionsLeaveFileDescriptorsForStorage() throws IOException {
    Address address = Ports.allocateAddress(Ports.LOOPBACK_HOST);
    launcher.runCommand(
        0, "init", "--nodes", address.toString(), "--no-tls", "--directory", "cluster");
    launcher.runCommand(0, "init", "cluster/node-1.toml");
    int maxFileCount = 1_024;
    launcher.limitOpenFiles(maxFileCount);
    RunningCommand server = startNodes(1).getFirst();
    commitTransaction(directory.resolve("cluster/client.toml"));

    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < maxFileCount) {
        sockets.add(new Socket(address.host(), address.port()));
      }
      await().atMost(RunningCommand.TIMEOUT).until(() -> server.readErrors().contains("Too many"));
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }

    assertThat(server.readErrors()).contains("Too many connections").doesNotContain("open files");
    awaitStatus("is healthy", RunningCommand.TIMEOUT);
  }

  @Test
  void launcherReadsEveryLineOfItsOptionsAndDecodesUtf8InTheAsciiLocale() throws IOException {
    launcher.addJvmOption("-XshowSettings:properties");

    assertThat(launcher.runCommand(0, "--version").readErrors())
        .contains("sun.jnu.encoding = UTF-8");
  }

  @Test
  void spacesAroundZonesCreateNoOtherZone() {
    String output =
        InProcessCommands.runCommand(
            1,
            "init",
            "--nodes",
            "127.0.0.1:7001,127.0.0.1:7002,127.0.0.1:7003",
            "--zones",
            "a, a, b",
            "--directory",
            directory.resolve("zones"));

    assertThat(output).contains("would hold a majority");
  }

  @Test
  void misuseOfNodeFilesIsReported() throws IOException {
    String address = allocateAddresses(1);
    launcher.runCommand(0, "init", "--nodes", address, "--no-tls", "--groups", "1");
    assertThat(launcher.runCommand(1, "init", "--nodes", address).readErrors())
        .contains("node-1.toml already exists");
    assertThat(launcher.runCommand(1, "status", "--seeds", address).readErrors()).contains(address);
    launcher.runCommand(0, "init", "cluster/node-1.toml");
    launcher.runCommand(1, "init", "cluster/node-1.toml");
    launcher.startCommand("server", "cluster/node-1.toml").awaitOutput("listens on");
    assertThat(launcher.runCommand(1, "server", "cluster/node-1.toml").readErrors())
        .contains("in use");

    Files.writeString(
        directory.resolve("bad.toml"),
        "node_idd = 1\n" + Files.readString(directory.resolve("cluster/node-1.toml")));
    assertThat(launcher.runCommand(2, "server", "bad.toml").readErrors()).contains("node_idd");
    assertThat(launcher.runCommand(2, "init").readErrors()).contains("--nodes");
  }

  @Test
  void devClusterRestartsKilledNodeAndResumesFromItsDirectory() throws IOException {
    Path clientFile = directory.resolve("dev/client.toml");
    RunningCommand dev =
        launcher
            .startCommand("dev", "--port", "0", "--directory", "dev")
            .awaitOutput("The cluster is ready");
    long transactionId = commitTransaction(clientFile);
    dev.listChildren().getFirst().destroyForcibly();
    dev.awaitOutput("was restarted");
    List<ProcessHandle> nodes = dev.listChildren();
    assertThat(nodes).hasSize(3);

    dev.terminateProcess();
    assertThat(nodes).noneMatch(ProcessHandle::isAlive);

    launcher.startCommand("dev", "--directory", "dev").awaitOutput("The cluster is ready");
    assertCommitted(clientFile, transactionId);
  }

  @Test
  void childrenEndWhenTheParentIsKilledEvenIfTheyArePaused()
      throws IOException, InterruptedException {
    RunningCommand dev =
        launcher.startCommand("dev", "--port", "0").awaitOutput("The cluster is ready");
    List<ProcessHandle> nodes = dev.listChildren();
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -STOP " + nodes.getFirst().pid())
                .start()
                .waitFor())
        .isZero();

    dev.killProcess();

    RunningCommand.awaitExits(nodes);
  }

  private void initializeCluster(String addresses) throws IOException {
    launcher.runCommand(0, "init", "--nodes", addresses, "--groups", "3");
    launcher.runCommand(
        0, "init", "cluster/node-1.toml", "cluster/node-2.toml", "cluster/node-3.toml");
  }

  private List<RunningCommand> startNodes(int... nodeIds) throws IOException {
    List<RunningCommand> servers = new ArrayList<>();
    for (int nodeId : nodeIds) {
      servers.add(launcher.startCommand("server", "cluster/node-" + nodeId + ".toml"));
    }
    servers.forEach(server -> server.awaitOutput("listens on"));
    return servers;
  }

  private void awaitStatus(String expectedText, Duration timeout) {
    await()
        .atMost(timeout)
        .untilAsserted(
            () ->
                assertThat(
                        launcher
                            .runCommand(0, "status", "-c", "cluster/operator.toml")
                            .readOutput())
                    .contains(expectedText));
  }

  private static String allocateAddresses(int count) {
    return Stream.generate(() -> Ports.allocateAddress(Ports.LOOPBACK_HOST).toString())
        .limit(count)
        .collect(joining(","));
  }

  private static long commitTransaction(Path clientFile) {
    return await()
        .atMost(RunningCommand.TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> {
              try (QuorateClient client = QuorateClient.connect(ClientConfig.load(clientFile));
                  GlobalTransaction transaction = client.begin(Duration.ofMinutes(1))) {
                transaction.commit();
                return transaction.getId();
              }
            },
            transactionId -> transactionId > 0);
  }

  private static void assertCommitted(Path clientFile, long transactionId) {
    Outcome outcome =
        await()
            .atMost(RunningCommand.TIMEOUT)
            .ignoreExceptions()
            .until(
                () -> {
                  try (QuorateClient client =
                      QuorateClient.connect(ClientConfig.load(clientFile))) {
                    return client.queryOutcome(transactionId);
                  }
                },
                _ -> true);
    assertThat(outcome).isEqualTo(Outcome.COMMITTED);
  }
}
