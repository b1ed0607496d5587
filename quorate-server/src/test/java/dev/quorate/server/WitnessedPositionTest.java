package dev.quorate.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.Outcome;
import dev.quorate.client.QuorateClient;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.protocol.wire.LogPosition;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.raft.Role;
import dev.quorate.raft.storage.disk.Disk;
import dev.quorate.raft.storage.disk.FileIdentity;
import dev.quorate.server.admin.AdminClient;
import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeConfig;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which positions of a client halt a group. */
class WitnessedPositionTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** File identities never change, as after a block-level restore. */
  private static final NodeEnvironment ENVIRONMENT =
      new NodeEnvironment(
          (Disk)
              Proxy.newProxyInstance(
                  Disk.class.getClassLoader(),
                  new Class<?>[] {Disk.class},
                  (_, method, arguments) ->
                      method.getReturnType() == FileIdentity.class
                          ? new FileIdentity(1, 1)
                          : method.invoke(NodeEnvironment.SYSTEM.disk(), arguments)),
          _ -> {});

  @TempDir Path directory;
  private NodeConfig config;
  private AdminClient admin;
  private QuorateServer server;

  @BeforeEach
  void createNode() throws IOException {
    List<Address> addresses = EmbeddedCluster.findFreeAddresses(1);
    config = NodeConfig.create(1, directory.resolve("node"), ClusterConfig.create(addresses, 1, 1));
    admin = AdminClient.create(addresses, null, TIMEOUT);
    QuorateServer.formatFoundingNode(config, ENVIRONMENT);
    startNode();
  }

  @AfterEach
  void stopNode() {
    server.abort();
  }

  @Test
  void inventedPositionRefusesOnlyItsSender() throws IOException {
    LogPosition signed = waitForSignedPosition();

    for (LogPosition.Builder invented :
        List.of(
            LogPosition.newBuilder().setTerm(1_000),
            signed.toBuilder().setTerm(1_000),
            signed.toBuilder().setIndex(1_000),
            signed.toBuilder().setTermId(1))) {
      assertThat(sendPing(invented.build()).hasRedirect()).isTrue();
      assertThat(sendPing(signed).hasPosition()).isTrue();
    }
    assertThat(getRole()).isEqualTo(Role.LEADER);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void signedPositionHaltsRestoredGroupThatReusedItsTerm(int restartCount) throws IOException {
    LogPosition preserved = waitForSignedPosition();
    saveBackup();
    LogPosition lost = waitForSignedPosition();
    restoreBackup();
    for (int count = 0;
        count < restartCount || waitForSignedPosition().getTerm() < lost.getTerm();
        count++) {
      server.close();
      startNode();
    }

    assertThat(sendPing(preserved).hasPosition()).isTrue();
    assertThat(sendPing(lost).hasRedirect()).isTrue();
    assertThat(getRole()).isEqualTo(Role.HALTED);
  }

  /** Without a witness, the node cannot tell this restore from a restart. */
  @Test
  void restoredGroupWithoutWitnessReissuesNoId() throws Exception {
    saveBackup();
    long lostId = beginTransaction();
    restoreBackup();

    assertThat(beginTransaction()).isGreaterThan(lostId + 100);
  }

  /** The restored node has the same input as after a power loss. */
  @Test
  void restoredGroupWithoutWitnessForgetsLaterTransactions() throws Exception {
    saveBackup();
    long id = beginTransaction();
    restoreBackup();

    try (QuorateClient client = connectClient()) {
      assertThat(client.queryOutcome(id)).isEqualTo(Outcome.EXPIRED);
    }
  }

  private long beginTransaction() {
    try (QuorateClient client = connectClient()) {
      return client.beginAsync(TIMEOUT).join().getId();
    }
  }

  private QuorateClient connectClient() {
    return QuorateClient.connect(
        ClientConfig.builder()
            .setSeeds(List.of(config.getAdvertisedAddress().toString()))
            .setConnectTimeout(TIMEOUT)
            .setBeginTimeout(TIMEOUT)
            .build());
  }

  private void saveBackup() throws IOException {
    server.close();
    try (Stream<Path> files = Files.walk(config.dataDirectory())) {
      for (Path file : files.toList()) {
        Files.copy(
            file, directory.resolve("backup").resolve(config.dataDirectory().relativize(file)));
      }
    }
    startNode();
  }

  private void restoreBackup() throws IOException {
    server.close();
    Files.move(config.dataDirectory(), directory.resolve("lost"));
    Files.move(directory.resolve("backup"), config.dataDirectory());
    startNode();
  }

  private void startNode() throws IOException {
    server = QuorateServer.start(config, ENVIRONMENT);
    admin.waitUntil(ClusterStatus::isAvailable, TIMEOUT);
  }

  private Role getRole() throws IOException {
    return admin.getClusterStatus().nodes().getFirst().replicas().getFirst().role();
  }

  private LogPosition waitForSignedPosition() {
    return await()
        .atMost(TIMEOUT)
        .until(
            () -> sendPing(LogPosition.getDefaultInstance()).getPosition(),
            position -> position.getSignature() != 0);
  }

  private ReplyBatch sendPing(LogPosition witnessed) throws IOException {
    try (RawConnection connection = RawConnection.open(config.getAdvertisedAddress())) {
      connection.sendHello(
          RawConnection.createHello(Hello.Purpose.CLIENT).setWitnessedPosition(witnessed));
      connection.sendFrame(new byte[0]);
      return ReplyBatch.parseFrom(connection.readFrame());
    }
  }
}
