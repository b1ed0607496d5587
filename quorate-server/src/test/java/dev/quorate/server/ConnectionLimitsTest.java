package dev.quorate.server;

import static dev.quorate.server.CheckoutDriver.TIMEOUT;
import static dev.quorate.server.CheckoutDriver.configureClient;
import static dev.quorate.server.RawConnection.createHello;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.Resource;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.BeginRequest;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.protocol.wire.Hello.Purpose;
import dev.quorate.protocol.wire.LogPosition;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Welcome;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.RuntimeConfig;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionLimitsTest {
  private static final int MAX_CONNECTION_COUNT = 8;
  private static final int MAX_BUFFER_MIB = 32;
  private static final byte[] PING = {};

  @TempDir Path directory;
  private final List<RawConnection> connections = new ArrayList<>();
  private EmbeddedCluster cluster;
  private Address address;

  @BeforeEach
  void startNode() throws IOException {
    RuntimeConfig limits =
        new RuntimeConfig(
            null,
            1,
            MAX_CONNECTION_COUNT,
            MAX_BUFFER_MIB,
            true,
            false,
            RuntimeConfig.DEFAULTS.repairDelay());
    cluster = EmbeddedCluster.start(directory, 1, 1, node -> node.withRuntime(limits), null);
    address = cluster.getConfig(1).getAdvertisedAddress();
  }

  @AfterEach
  void stopNode() throws IOException {
    for (RawConnection connection : connections) {
      connection.close();
    }
    cluster.close();
  }

  @Test
  void invalidHelloIsRefusedWithItsReason() throws IOException {
    Hello.Builder valid = createHello(Purpose.CLIENT);

    assertRefused(valid.clone().setProtocolVersion(99), "protocol version");
    assertRefused(valid.clone().setClusterId("other"), "another cluster");
    assertRefused(valid.clone().setGroupId(1), "group_id");
    assertRefused(valid.clone().setGroupId(-1), "group_id");
    assertRefused(valid.clone().setPurposeValue(99), "purpose");
    assertRefused(createHello(Purpose.PEER).setNodeId(2), "another cluster");
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, Integer.MIN_VALUE, Limits.MAX_FRAME_BYTES + 1, Integer.MAX_VALUE})
  void invalidFrameLengthClosesTheConnection(int sizeBytes) throws IOException {
    RawConnection connection = openClient();
    connection.sendLengthPrefix(sizeBytes);

    assertThat(connection.waitUntilClosed()).isZero();
  }

  @Test
  void frameOfMillionsOfEmptyRequestsClosesTheConnection() throws IOException {
    RawConnection connection = openClient();
    connection.sendFrame(
        RequestBatch.newBuilder()
            .addAllBegins(Collections.nCopies(2_000_000, BeginRequest.getDefaultInstance()))
            .build()
            .toByteArray());

    assertThat(connection.waitUntilClosed()).isZero();
  }

  @Test
  void requestWithTheMostAndLongestKeysIsServed() {
    List<LockKey> keys =
        IntStream.range(0, Limits.MAX_KEY_COUNT)
            .mapToObj(
                row ->
                    LockKey.inNamespace("t".repeat(Limits.MAX_KEY_BYTES)).addInteger(row).build())
            .toList();
    try (QuorateClient client = QuorateClient.connect(configureClient(cluster.getSeeds()).build());
        GlobalTransaction transaction = client.begin(TIMEOUT)) {
      Resource resource =
          client.openResource(
              new ResourceName("wide"), _ -> completedFuture(PhaseTwoReport.ALL_APPLIED));
      resource.openBranch(transaction.getContext()).acquire(keys, List.of());

      assertThat(resource.areUnlocked(List.of(keys.getLast()))).isFalse();
    }
  }

  @Test
  void requestSentTogetherWithTheHelloIsAnswered() throws IOException {
    ByteArrayOutputStream frames = new ByteArrayOutputStream();
    frames.writeBytes(RawConnection.encodeFrame(createHello(Purpose.CLIENT).build().toByteArray()));
    frames.writeBytes(RawConnection.encodeFrame(PING));
    RawConnection connection = openConnection();
    connection.sendBytes(frames.toByteArray());

    assertThat(Welcome.parseFrom(connection.readFrame()).getNodeId()).isEqualTo(1);
    assertThat(ReplyBatch.parseFrom(connection.readFrame()).getPosition().getTerm()).isPositive();
  }

  @Test
  void clientThatHasSeenALaterTermIsNotServed() throws IOException {
    RawConnection connection = openConnection();
    connection.sendHello(
        createHello(Purpose.CLIENT).setWitnessedPosition(LogPosition.newBuilder().setTerm(1_000)));
    connection.sendFrame(PING);

    assertThat(ReplyBatch.parseFrom(connection.readFrame()).hasRedirect()).isTrue();
  }

  @Test
  void connectionLimitRefusesClientsOnlyAndOnlyWhileItIsReached() throws IOException {
    for (int index = 0; index < MAX_CONNECTION_COUNT; index++) {
      openClient();
    }

    assertThat(openConnection().sendHello(createHello(Purpose.CLIENT)).getIsRetryable()).isTrue();
    assertThat(cluster.getAdminClient().getClusterStatus().isFullyReplicated()).isTrue();

    connections.getFirst().close();
    await()
        .atMost(TIMEOUT)
        .until(
            () -> openConnection().sendHello(createHello(Purpose.CLIENT)).getRefusal().isEmpty());
  }

  /** The timeout is shorter than the one after which the node closes any stalled connection. */
  @Test
  @Timeout(25)
  void partialFramesCannotExceedTheBufferLimitOrBlockSmallRequests() throws IOException {
    for (int index = 0; index < MAX_BUFFER_MIB / (Limits.MAX_FRAME_BYTES >> 20); index++) {
      openClient().sendLengthPrefix(Limits.MAX_FRAME_BYTES);
    }
    try (CheckoutDriver driver = new CheckoutDriver(configureClient(cluster.getSeeds()))) {
      driver.commitTransactions(1);
      RawConnection excess = openClient();
      excess.sendLengthPrefix(Limits.MAX_FRAME_BYTES);

      assertThat(excess.waitUntilClosed()).isZero();
      driver.commitTransactions(1);
    }
  }

  private void assertRefused(Hello.Builder hello, String reason) throws IOException {
    RawConnection connection = openConnection();
    Welcome welcome = connection.sendHello(hello);

    assertThat(welcome.getRefusal()).contains(reason);
    assertThat(welcome.getIsRetryable()).isFalse();
    assertThat(connection.waitUntilClosed()).isZero();
  }

  private RawConnection openClient() throws IOException {
    RawConnection connection = openConnection();
    assertThat(connection.sendHello(createHello(Purpose.CLIENT)).getRefusal()).isEmpty();
    return connection;
  }

  private RawConnection openConnection() throws IOException {
    connections.add(RawConnection.open(address));
    return connections.getLast();
  }
}
