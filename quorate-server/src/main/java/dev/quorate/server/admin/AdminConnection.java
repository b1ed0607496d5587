package dev.quorate.server.admin;

import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.Framing;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.protocol.wire.Welcome;
import dev.quorate.server.config.Address;
import dev.quorate.server.core.RevocationSync;
import dev.quorate.server.security.NodeSockets;
import dev.quorate.server.security.TlsCredentials;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A blocking connection from an operator to one node. */
final class AdminConnection implements Closeable {
  private static final String TLS_HINT = "; check that both sides use TLS, or neither";
  private static final Duration REVOCATION_SYNC_TIMEOUT = Duration.ofSeconds(5);
  private static final Hello HELLO =
      Hello.newBuilder()
          .setProtocolVersion(Framing.PROTOCOL_VERSION)
          .setMaxFormatVersion(FormatVersions.LATEST)
          .setPurpose(Hello.Purpose.ADMIN)
          .build();

  private final Socket socket;
  private final Welcome welcome;

  private AdminConnection(Socket socket) throws IOException {
    this.socket = socket;
    welcome = Welcome.parseFrom(exchangeFrames(HELLO.toByteArray()));
    if (!welcome.getRefusal().isEmpty()) {
      throw welcome.getIsRetryable()
          ? new IOException(welcome.getRefusal())
          : new AdminException(welcome.getRefusal());
    }
  }

  /**
   * Connects, and waits for a node that has just started to receive the revocations. {@code
   * timeout} applies to connecting and to each later read.
   */
  static AdminConnection open(Address address, @Nullable TlsCredentials tls, Duration timeout)
      throws IOException {
    try {
      return connectOnce(address, tls, timeout);
    } catch (IOException e) {
      if (!RevocationSync.REFUSAL.equals(e.getMessage())) {
        throw e;
      }
      return Retries.retryUntilTimeout(
          REVOCATION_SYNC_TIMEOUT, () -> connectOnce(address, tls, timeout));
    }
  }

  private static AdminConnection connectOnce(
      Address address, @Nullable TlsCredentials tls, Duration timeout) throws IOException {
    Socket socket = NodeSockets.openSocket(address, tls, timeout);
    try {
      return new AdminConnection(socket);
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  Welcome getWelcome() {
    return welcome;
  }

  <R> R sendRequest(AdminRequest request, Class<R> resultType) throws IOException {
    return AdminCodec.decodeResponse(exchangeFrames(AdminCodec.encode(request)), resultType);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private byte[] exchangeFrames(byte[] frame) throws IOException {
    ByteBuffer framed = ByteBuffer.allocate(Framing.LENGTH_PREFIX_BYTES + frame.length);
    socket.getOutputStream().write(framed.putInt(frame.length).put(frame).array());
    DataInputStream input = new DataInputStream(socket.getInputStream());
    try {
      int lengthBytes = input.readInt();
      if (lengthBytes < 0 || lengthBytes > Limits.MAX_FRAME_BYTES) {
        throw new IOException("The response is not a Quorate frame" + TLS_HINT);
      }
      byte[] response = new byte[lengthBytes];
      input.readFully(response);
      return response;
    } catch (EOFException e) {
      throw new IOException(
          "The node closed the connection" + TLS_HINT + ", and that the certificate is not revoked",
          e);
    }
  }
}
