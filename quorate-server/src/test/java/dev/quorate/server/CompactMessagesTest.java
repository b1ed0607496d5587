package dev.quorate.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.protocol.wire.Hello;
import dev.quorate.protocol.wire.Topology;
import dev.quorate.protocol.wire.Welcome;
import dev.quorate.raft.message.Acknowledgement;
import dev.quorate.raft.message.Message;
import dev.quorate.raft.message.MessageBody;
import dev.quorate.server.core.PeerMessage;
import dev.quorate.server.core.PeerMessageCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Release 0.4 on an empty disk accepts connections, and must read the entry that stops it. */
class CompactMessagesTest {
  @TempDir Path directory;

  @Test
  @Timeout(60)
  void openedConnectionIsCompactOnlyAfterThePeersMessageWas() throws IOException {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 3, 1)) {
      cluster.stopNode(3);
      try (RawConnection peer =
          RawConnection.acceptConnection(cluster.getConfig(3).getAdvertisedAddress())) {
        int senderNodeId = Hello.parseFrom(peer.readFrame()).getNodeId();
        Topology.Builder topology = Topology.newBuilder().setFoundingGroupCount(1);
        peer.sendFrame(
            Welcome.newBuilder().setNodeId(3).setTopology(topology).build().toByteArray());
        // A follower sends Raft messages to the third node only once it campaigns.
        cluster.killNode(3 - senderNodeId);

        PeerMessage.Raft first = readRaftMessage(peer, senderNodeId);
        assertThat(first.isCompact()).isFalse();

        peer.sendFrame(encodeCompactQuery(first.message()));
        while (!readRaftMessage(peer, senderNodeId).isCompact()) {
          peer.sendFrame(new byte[0]);
        }
      }
    }
  }

  private static PeerMessage.Raft readRaftMessage(RawConnection peer, int senderNodeId)
      throws IOException {
    while (true) {
      byte[] frame = peer.readFrame();
      boolean isMessage = frame.length > 0 && frame[0] != 0;
      if (isMessage
          && PeerMessageCodec.decode(senderNodeId, ByteBuffer.wrap(frame))
              instanceof PeerMessage.Raft raft) {
        return raft;
      }
      peer.sendFrame(new byte[0]);
    }
  }

  private static byte[] encodeCompactQuery(Message received) {
    PeerMessage query =
        new PeerMessage.Raft(
            new Message(
                0,
                received.recipientNodeId(),
                received.senderNodeId(),
                1,
                received.epoch(),
                received.confirmedEpoch(),
                0,
                Acknowledgement.NONE,
                new MessageBody.MembershipQuery()),
            /* isCompact= */ true);
    ByteBuffer frame = ByteBuffer.allocate(PeerMessageCodec.getEncodedSize(query));
    PeerMessageCodec.encode(query, frame);
    return frame.array();
  }
}
