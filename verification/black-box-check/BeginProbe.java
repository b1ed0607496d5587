import dev.quorate.client.ClientConfig;
import dev.quorate.client.ServerAddress;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.Framing;
import dev.quorate.protocol.wire.BeginRequest;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Welcome;
import dev.quorate.server.config.TlsConfig;
import dev.quorate.server.security.TlsCredentials;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import javax.net.SocketFactory;

/**
 * Sends begins to one replica of one group without the client library, whose failover would hide
 * what that replica does.
 */
record BeginProbe(
    SocketFactory socketFactory, ServerAddress address, int nodeId, int groupId, History history) {
  record Probe(int nodeId, int groupId, long startUs, long endUs, String result, long id) {}

  private static final int TIMEOUT_MS = 3000;
  private static final int REQUEST_INTERVAL_MS = 50;
  private static final int RECONNECT_DELAY_MS = 200;

  static SocketFactory createSocketFactory(ClientConfig.Tls tls) throws IOException {
    TlsConfig config =
        new TlsConfig(tls.caCertificateFile(), tls.certificateFile(), tls.privateKeyFile());
    return TlsCredentials.load(config).getContext().getSocketFactory();
  }

  void probeUntil(long endUs) throws InterruptedException {
    while (History.getTimeUs() < endUs) {
      long startUs = History.getTimeUs();
      try (Socket socket = socketFactory.createSocket()) {
        connectSocket(socket);
        for (long requestId = 1; History.getTimeUs() < endUs; requestId++) {
          startUs = History.getTimeUs();
          if (!sendBegin(socket, requestId, startUs)) {
            break;
          }
          Thread.sleep(REQUEST_INTERVAL_MS);
        }
      } catch (IOException e) {
        recordProbe(startUs, e.getClass().getSimpleName(), 0);
      }
      Thread.sleep(RECONNECT_DELAY_MS);
    }
  }

  private void connectSocket(Socket socket) throws IOException {
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(TIMEOUT_MS);
    socket.connect(new InetSocketAddress(address.host(), address.port()), RECONNECT_DELAY_MS);
    Hello hello =
        Hello.newBuilder()
            .setProtocolVersion(Framing.PROTOCOL_VERSION)
            .setMaxFormatVersion(FormatVersions.LATEST)
            .setPurpose(Hello.Purpose.CLIENT)
            .setGroupId(groupId)
            .build();
    writeFrame(socket, hello.toByteArray());
    String refusal = Welcome.parseFrom(readFrame(socket)).getRefusal();
    if (!refusal.isEmpty()) {
      throw new IOException(refusal);
    }
  }

  /** Returns false after a redirect, which ends the connection. */
  private boolean sendBegin(Socket socket, long requestId, long startUs) throws IOException {
    BeginRequest.Builder begin =
        BeginRequest.newBuilder().setRequestId(requestId).setTimeoutMs(100);
    writeFrame(socket, RequestBatch.newBuilder().addBegins(begin).build().toByteArray());
    ReplyBatch batch;
    do {
      batch = ReplyBatch.parseFrom(readFrame(socket));
    } while (batch.getRepliesCount() == 0 && !batch.hasRedirect());
    if (batch.getRepliesCount() == 0) {
      recordProbe(startUs, "REDIRECT", 0);
    } else {
      recordProbe(
          startUs, batch.getReplies(0).getStatus().name(), batch.getReplies(0).getTransactionId());
    }
    return !batch.hasRedirect();
  }

  private void recordProbe(long startUs, String result, long transactionId) {
    history.appendEvent(
        new Probe(nodeId, groupId, startUs, History.getTimeUs(), result, transactionId));
  }

  private static void writeFrame(Socket socket, byte[] payload) throws IOException {
    ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + payload.length);
    socket.getOutputStream().write(frame.putInt(payload.length).put(payload).array());
  }

  private static byte[] readFrame(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    byte[] payload = new byte[input.readInt()];
    input.readFully(payload);
    return payload;
  }
}
