package dev.quorate.server;

import static dev.quorate.server.CheckoutDriver.configureClient;
import static dev.quorate.server.RawConnection.createHello;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.AttachRequest;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.protocol.wire.Hello.Purpose;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.server.config.Address;
import java.io.IOException;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends seeded invalid input to a real node, which must keep running and serving. */
class WireFuzzTest {
  private static final int ROUND_COUNT = Integer.getInteger("quorate.fuzz.rounds", 300);
  private static final int FRAMES_PER_CONNECTION = 8;
  private static final ResourceName RESOURCE = new ResourceName("fuzzed");
  private static final List<String> ADMIN_REQUESTS =
      List.of(
          "{'type':'get_status'}",
          "{'type':'describe_cluster'}",
          "{'type':'add_replica','group_id':0,'node_id':70}",
          "{'type':'list_transactions','group_id':0,'after_transaction_id':0,'max_count':10}",
          "{'type':'inspect_transactions','group_id':0,'transaction_ids':[1,-1,0]}",
          "{'type':'list_conflicts','group_id':0,'after_transaction_id':9223372036854775807,'max_count':1}",
          "{'type':'list_hot_keys','group_id':0,'max_count':1}",
          "{'type':'list_lock_waits','group_id':0,'max_count':1000}",
          "{'type':'resolve_conflict','group_id':0,'resource_name':'stock-0','transaction_id':1,"
              + "'mode':'KEEP','note':''}",
          "{'type':'java.lang.String'}",
          "{'type':'inspect_transactions','group_id':0,'transaction_ids':[null]}",
          "null");

  private static final List<String> POSITION_FIELD_NAMES =
      List.of("fencing_term", "term", "index", "term_id", "signature");

  @TempDir Path directory;
  private final SplittableRandom random =
      new SplittableRandom(Long.getLong("quorate.fuzz.seed", 1));
  private final List<Long> begunIds = new ArrayList<>(List.of(TransactionIds.create(0, 1)));
  private EmbeddedCluster cluster;
  private Address address;
  private boolean generatesPositions;

  @BeforeEach
  void startNode() throws IOException {
    cluster = EmbeddedCluster.start(directory, 1, 1);
    address = cluster.getConfig(1).getAdvertisedAddress();
  }

  @AfterEach
  void assertNodeStillServes() throws IOException {
    try (EmbeddedCluster running = cluster;
        CheckoutDriver driver = new CheckoutDriver(configureClient(running.getSeeds()))) {
      driver.commitTransactions(3);
      driver.assertAllSettledAsCommitted();
    }
  }

  @Test
  void survivesDamagedHellos() throws IOException {
    for (int round = 0; round < ROUND_COUNT; round++) {
      byte[] hello = createHello(Purpose.DISCOVERY).setClientName("fuzz").build().toByteArray();
      try (RawConnection connection = RawConnection.open(address)) {
        connection.sendBytes(mutateBytes(RawConnection.encodeFrame(hello)));
        finishConnection(connection);
      }
    }
  }

  @Test
  void survivesDamagedRequestBatches() throws IOException {
    sendFrames(createHello(Purpose.CLIENT), () -> mutateBytes(generateBatch().toByteArray()));
  }

  @Test
  void survivesWellFormedRequestsWithArbitraryValues() throws IOException {
    try (RawConnection connection = RawConnection.open(address)) {
      connection.sendHello(createHello(Purpose.CLIENT));
      for (int round = 0; round < ROUND_COUNT * FRAMES_PER_CONNECTION; round++) {
        connection.sendFrame(generateBatch().toByteArray());
        ReplyBatch replies = ReplyBatch.parseFrom(connection.readFrame());
        assertThat(replies.hasRedirect()).isFalse();
        replies.getRepliesList().stream()
            .filter(reply -> reply.getTransactionId() != 0)
            .forEach(reply -> begunIds.add(reply.getTransactionId()));
      }
    }
  }

  @Test
  void survivesArbitraryTermsAndIndexes() throws IOException {
    generatesPositions = true;
    sendFrames(createHello(Purpose.CLIENT), () -> generateBatch().toByteArray());
  }

  @Test
  void survivesRandomPeerFrames() throws IOException {
    String clusterId = cluster.getConfig(1).cluster().id();
    sendFrames(
        createHello(Purpose.PEER).setClusterId(clusterId).setNodeId(2),
        () -> {
          byte[] frame = new byte[random.nextInt(1, 40)];
          frame[0] = (byte) random.nextInt(5);
          return mutateBytes(frame);
        });
  }

  @Test
  void answersEveryDamagedAdminRequest() throws IOException {
    try (RawConnection connection = RawConnection.open(address)) {
      connection.sendHello(createHello(Purpose.ADMIN));
      for (int round = 0; round < ROUND_COUNT * FRAMES_PER_CONNECTION; round++) {
        byte[] request = pickOne(ADMIN_REQUESTS).replace('\'', '"').getBytes(UTF_8);
        connection.sendFrame(random.nextInt(4) == 0 ? request : mutateBytes(request));
        assertThat(new String(connection.readFrame(), UTF_8))
            .matches("\\{\"(result|refusal|temporary_failure)\":(?s).*");
      }
    }
  }

  private void sendFrames(Hello.Builder hello, Supplier<byte[]> frames) throws IOException {
    for (int round = 0; round < ROUND_COUNT; round++) {
      try (RawConnection connection = RawConnection.open(address)) {
        assertThat(connection.sendHello(hello).getRefusal()).isEmpty();
        List<byte[]> generated = new ArrayList<>();
        while (generated.size() < FRAMES_PER_CONNECTION) {
          generated.add(frames.get());
        }
        try {
          for (byte[] frame : generated) {
            connection.sendFrame(frame);
          }
          finishConnection(connection);
        } catch (SocketException closedByNode) {
          // An earlier frame was invalid.
        }
      }
    }
  }

  private static void finishConnection(RawConnection connection) throws IOException {
    connection.shutdownOutput();
    connection.waitUntilClosed();
  }

  private byte[] mutateBytes(byte[] original) {
    byte[] mutated =
        Arrays.copyOf(
            original,
            random.nextInt(4) == 0 ? random.nextInt(original.length + 8) : original.length);
    for (int count = random.nextInt(3); count > 0 && mutated.length > 0; count--) {
      mutated[random.nextInt(mutated.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    }
    return mutated;
  }

  /** Starts with an attach, which is always answered. */
  private RequestBatch generateBatch() {
    RequestBatch.Builder batch =
        RequestBatch.newBuilder()
            .addAttaches(AttachRequest.newBuilder().setResourceName(RESOURCE.value()));
    return (RequestBatch) fillFields(batch);
  }

  private Message fillFields(Message.Builder builder) {
    for (FieldDescriptor field : builder.getDescriptorForType().getFields()) {
      if (field.isRepeated()) {
        for (int count = random.nextInt(3); count > 0; count--) {
          builder.addRepeatedField(field, generateValue(builder, field));
        }
      } else if (random.nextInt(8) > 0) {
        builder.setField(field, generateValue(builder, field));
      }
    }
    return builder.build();
  }

  private Object generateValue(Message.Builder parent, FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case MESSAGE -> fillFields(parent.newBuilderForField(field));
      case LONG -> generateLong(field.getName());
      case INT ->
          pickOne(List.of(0, 1, 50, 5_000, 5_000, -1, Integer.MAX_VALUE, Integer.MIN_VALUE));
      case BOOLEAN -> random.nextBoolean();
      case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown(random.nextInt(-1, 7));
      case STRING ->
          pickOne(List.of("", RESOURCE.value(), "other", "../\n\u0000", "x".repeat(200)));
      default -> ByteString.copyFrom(new byte[pickOne(List.of(0, 1, 2, 3, 128, 129))]);
    };
  }

  private long generateLong(String fieldName) {
    if (!generatesPositions && POSITION_FIELD_NAMES.contains(fieldName)) {
      // An unknown position ends the connection before its batch is served.
      return 0;
    }
    if (random.nextInt(8) == 0) {
      return pickOne(List.of(0L, -1L, Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong()));
    }
    if (fieldName.contains("transaction_id")) {
      return pickOne(begunIds.subList(Math.max(0, begunIds.size() - 8), begunIds.size()));
    }
    return fieldName.equals("resource_id") ? RESOURCE.computeId() : random.nextInt(4);
  }

  private <T> T pickOne(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
