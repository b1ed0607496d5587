package dev.quorate.testkit.simulation.cluster;

import dev.quorate.client.internal.core.Connection;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.Framing;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.protocol.wire.LogPosition;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Welcome;
import dev.quorate.testkit.simulation.runtime.SimulatedProcess;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;

/** Answers each signed position with an altered copy, which must not halt the group. */
public final class InventedPositionClient implements Connection.Listener {
  private final RandomGenerator random;
  private final Connection connection;

  public InventedPositionClient(
      SimulatedCluster cluster, SimulatedProcess process, SimulatedNode node, int groupId) {
    random = cluster.getScheduler().getRandom();
    Hello hello =
        Hello.newBuilder()
            .setProtocolVersion(Framing.PROTOCOL_VERSION)
            .setMaxFormatVersion(FormatVersions.LATEST)
            .setPurpose(Hello.Purpose.CLIENT)
            .setClusterId(node.getConfig().cluster().id())
            .setGroupId(groupId)
            .build();
    connection = new SimulatedConnection(/* id= */ 0, cluster, process, null, node, hello, this);
  }

  public void close() {
    connection.close();
  }

  @Override
  public void handleWelcome(Welcome welcome) {
    connection.send(ByteBuffer.allocate(0));
  }

  @Override
  public void handleReplies(ReplyBatch replies) {
    if (!replies.hasPosition()) {
      return;
    }
    LogPosition.Builder position = replies.getPosition().toBuilder();
    long increment = 1L << random.nextInt(Long.SIZE);
    switch (random.nextInt(3)) {
      case 0 -> position.setTerm(position.getTerm() + increment);
      case 1 -> position.setIndex(position.getIndex() + increment);
      default -> position.setTermId(position.getTermId() + increment);
    }
    if (random.nextBoolean()) {
      position.clearSignature();
    }
    connection.send(
        ByteBuffer.wrap(
            RequestBatch.newBuilder().setWitnessedPosition(position).build().toByteArray()));
  }

  @Override
  public void handleClosed(String reason) {}
}
