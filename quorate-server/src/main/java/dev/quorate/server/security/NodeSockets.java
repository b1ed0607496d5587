package dev.quorate.server.security;

import dev.quorate.server.config.Address;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/** Opens blocking connections to a node. */
public final class NodeSockets {
  private NodeSockets() {}

  /**
   * Connects, with mutual TLS and host name verification unless {@code tls} is null. {@code
   * timeout} applies to connecting and to each read.
   */
  public static Socket openSocket(Address address, @Nullable TlsCredentials tls, Duration timeout)
      throws IOException {
    Socket socket = new Socket();
    try {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(Math.toIntExact(timeout.toMillis()));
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
      if (!(Identity.readPeer(tlsSocket.getSession()) instanceof Identity.Node)) {
        throw new SSLException("The certificate of " + address + " is not that of a node");
      }
      return tlsSocket;
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }
}
