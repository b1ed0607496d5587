package dev.quorate.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.Framing;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.protocol.wire.Welcome;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.TlsConfig;
import dev.quorate.server.security.TlsCredentials;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;

/** A socket to a node of the test's own cluster, for frames that the real client never sends. */
final class RawConnection implements AutoCloseable {
  private final Socket socket;

  private RawConnection(Socket socket, Address address) throws IOException {
    this.socket = socket;
    socket.setSoTimeout((int) CheckoutDriver.TIMEOUT.toMillis());
    socket.setTcpNoDelay(true);
    socket.connect(address.resolve());
  }

  private RawConnection(Socket accepted) throws IOException {
    socket = accepted;
    socket.setSoTimeout((int) CheckoutDriver.TIMEOUT.toMillis());
  }

  /** Returns the first connection that a node opens to the stopped node at {@code address}. */
  static RawConnection acceptConnection(Address address) throws IOException {
    try (ServerSocket listener = new ServerSocket()) {
      listener.setReuseAddress(true);
      listener.setSoTimeout((int) CheckoutDriver.TIMEOUT.toMillis());
      listener.bind(address.resolve());
      return new RawConnection(listener.accept());
    }
  }

  static RawConnection open(Address address) throws IOException {
    return new RawConnection(new Socket(), address);
  }

  static RawConnection open(Address address, TlsConfig tls, String protocol) throws IOException {
    SSLSocket socket =
        (SSLSocket) TlsCredentials.load(tls).getContext().getSocketFactory().createSocket();
    socket.setEnabledProtocols(new String[] {protocol});
    return new RawConnection(socket, address);
  }

  static Hello.Builder createHello(Hello.Purpose purpose) {
    return Hello.newBuilder()
        .setProtocolVersion(Framing.PROTOCOL_VERSION)
        .setMaxFormatVersion(FormatVersions.LATEST)
        .setPurpose(purpose);
  }

  static byte[] encodeFrame(byte[] payload) {
    return ByteBuffer.allocate(Integer.BYTES + payload.length)
        .putInt(payload.length)
        .put(payload)
        .array();
  }

  Welcome sendHello(Hello.Builder hello) throws IOException {
    sendFrame(hello.build().toByteArray());
    return Welcome.parseFrom(readFrame());
  }

  /** Sends a request line and headers, and returns the whole response. */
  String sendHttpRequest(String head) throws IOException {
    sendBytes((head + "\r\n\r\n").getBytes(UTF_8));
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }

  void sendFrame(byte[] payload) throws IOException {
    sendBytes(encodeFrame(payload));
  }

  void sendLengthPrefix(int sizeBytes) throws IOException {
    sendBytes(ByteBuffer.allocate(Integer.BYTES).putInt(sizeBytes).array());
  }

  void sendBytes(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  byte[] readFrame() throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    return input.readNBytes(input.readInt());
  }

  /** Tells the node that no more input follows. */
  void shutdownOutput() throws IOException {
    socket.shutdownOutput();
  }

  /** Discards input until the node closes the connection, and returns the number of bytes. */
  long waitUntilClosed() throws IOException {
    try {
      return socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    } catch (SocketException reset) {
      return 0;
    }
  }

  SSLSession getTlsSession() {
    return ((SSLSocket) socket).getSession();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
