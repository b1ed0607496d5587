package dev.quorate.jdbc.servers;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A loopback address in front of database servers, like the virtual address of a failover pair. */
public final class DatabaseProxy implements AutoCloseable {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final ServerSocket listener = new ServerSocket(0, 0, LOOPBACK);
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final Set<Socket> silentSockets = ConcurrentHashMap.newKeySet();
  private volatile int targetPort;

  public DatabaseProxy(int targetPort) throws IOException {
    this.targetPort = targetPort;
    new Thread(this::acceptConnections).start();
  }

  public String convertUrl(String serverUrl) {
    return serverUrl.replaceFirst(":\\d+/", ":" + listener.getLocalPort() + "/");
  }

  /** Applies to new connections. */
  public void setTargetPort(int port) {
    targetPort = port;
  }

  /** Makes the current connections half-open: they stay established and deliver nothing. */
  public void silenceConnections() {
    silentSockets.addAll(sockets);
  }

  public void closeConnections() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    closeConnections();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        new Thread(() -> serveConnection(client)).start();
      }
    } catch (IOException closed) {
      // The proxy has ended.
    }
  }

  private void serveConnection(Socket client) {
    try (client;
        Socket server = new Socket(LOOPBACK, targetPort)) {
      new Thread(() -> forwardBytes(server, client)).start();
      forwardBytes(client, server);
    } catch (IOException unreachable) {
      // The client sees its connection close.
    }
  }

  private void forwardBytes(Socket source, Socket destination) {
    sockets.add(source);
    byte[] buffer = new byte[8_192];
    try (destination) {
      destination.setTcpNoDelay(true);
      for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
        if (!silentSockets.contains(source)) {
          destination.getOutputStream().write(buffer, 0, length);
        }
      }
    } catch (IOException closed) {
      // Closing the destination ends the other direction too.
    }
  }
}
