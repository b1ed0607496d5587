package dev.quorate.testkit.fault;

import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.Framing;
import dev.quorate.protocol.wire.BeginRequest;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Welcome;
import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.config.Address;
import dev.quorate.server.security.NodeSockets;
import dev.quorate.server.security.TlsCredentials;
import dev.quorate.testkit.cluster.Tasks;
import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.report.FaultEvent;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Acts as a client that is confined to a minority: it sends a begin straight to each minority
 * replica and ignores redirects, which the client library would follow.
 */
record MinorityProbe(
    QuorumTracker tracker,
    ClusterStatus layout,
    @Nullable TlsCredentials tls,
    Consumer<FaultEvent> eventSink) {
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(10);
  private static final RequestBatch BEGIN =
      RequestBatch.newBuilder()
          .addBegins(BeginRequest.newBuilder().setRequestId(1).setTimeoutMs(100))
          .build();

  /** Sends one request to each replica that is in a minority now, and waits for the responses. */
  void probeMinority() {
    QuorumTracker.Minority minority = tracker.getMinority();
    Tasks.runInParallel(
        minority.replicas(),
        replica -> {
          long startUs = HistoryClock.getTimeUs();
          boolean isGranted = requestBegin(replica);
          long responseTimeUs = HistoryClock.getTimeUs();
          long minorityEndUs = tracker.getEndTimeUs(minority);
          eventSink.accept(
              new FaultEvent.MinorityResponse(
                  replica.nodeId(),
                  replica.groupId(),
                  Math.max(0, Math.min(responseTimeUs, minorityEndUs) - startUs),
                  isGranted && responseTimeUs < minorityEndUs));
        });
  }

  private boolean requestBegin(QuorumTracker.Replica replica) {
    Address address =
        layout.nodes().stream()
            .filter(node -> node.nodeId() == replica.nodeId())
            .findAny()
            .orElseThrow()
            .address();
    Hello hello =
        Hello.newBuilder()
            .setProtocolVersion(Framing.PROTOCOL_VERSION)
            .setMaxFormatVersion(FormatVersions.LATEST)
            .setPurpose(Hello.Purpose.CLIENT)
            .setClusterId(layout.clusterId())
            .setGroupId(replica.groupId())
            .setClientName("minority-probe")
            .build();
    try (Socket socket = NodeSockets.openSocket(address, tls, RESPONSE_TIMEOUT)) {
      writeFrame(socket, hello.toByteArray());
      Welcome welcome = Welcome.parseFrom(readFrame(socket));
      if (!welcome.getRefusal().isEmpty() && !welcome.getIsRetryable()) {
        throw new IllegalStateException(
            "node " + replica.nodeId() + " refuses the probe: " + welcome.getRefusal());
      }
      writeFrame(socket, BEGIN.toByteArray());
      ReplyBatch replies;
      do {
        replies = ReplyBatch.parseFrom(readFrame(socket));
      } while (replies.getRepliesCount() == 0 && !replies.hasRedirect());
      return replies.getRepliesList().stream().anyMatch(reply -> reply.getStatus() == Status.OK);
    } catch (IOException e) {
      // A closed connection is a refusal. After a timeout, the latency shows the failure.
      return false;
    }
  }

  private static void writeFrame(Socket socket, byte[] frame) throws IOException {
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(Framing.LENGTH_PREFIX_BYTES + frame.length)
                .putInt(frame.length)
                .put(frame)
                .array());
  }

  private static byte[] readFrame(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    return input.readNBytes(input.readInt());
  }
}
