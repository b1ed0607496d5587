package dev.quorate.testkit.cluster;

import dev.quorate.server.config.Address;
import dev.quorate.server.security.TlsCredentials;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/** Opens blocking client sockets. */
public final class Sockets {
  private Sockets() {}

  /**
   * Connects, with mutual TLS and host name verification unless {@code tls} is null. {@code
   * timeout} applies to connecting and to each read.
   */
  public static Socket openSocket(Address address, @Nullable TlsCredentials tls, Duration timeout)
      throws IOException {
    Socket socket = new Socket();
    try {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout((int) timeout.toMillis());
      socket.connect(address.resolve(), socket.getSoTimeout());
      if (tls == null) {
        return socket;
      }
      SSLSocket tlsSocket =
          (SSLSocket)
              tls.getContext()
                  .getSocketFactory()
                  .createSocket(socket, address.host(), address.port(), /* autoClose= */ true);
      SSLParameters parameters = tls.createParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      tlsSocket.setSSLParameters(parameters);
      tlsSocket.startHandshake();
      return tlsSocket;
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }
}
