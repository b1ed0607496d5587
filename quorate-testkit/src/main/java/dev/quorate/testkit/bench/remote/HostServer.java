package dev.quorate.testkit.bench.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.server.config.Address;
import dev.quorate.server.security.Identity;
import dev.quorate.server.security.TlsCredentials;
import dev.quorate.testkit.bench.host.Host;
import dev.quorate.testkit.bench.host.LocalHost;
import dev.quorate.testkit.cluster.ControlProtocol;
import dev.quorate.testkit.cluster.Json;
import dev.quorate.testkit.cluster.Tasks;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.SSLSocket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the controller's {@link Host} calls on a machine that is not the controller. */
public final class HostServer {
  private static final Logger LOG = LoggerFactory.getLogger(HostServer.class);
  private static final Duration CONTROLLER_TIMEOUT = Duration.ofMinutes(15);
  private static final int HANDSHAKE_TIMEOUT_MS = 10_000;

  private final LocalHost host;

  /** Completes after the response to the last call has been sent. */
  private final CompletableFuture<Integer> exitCode = new CompletableFuture<>();

  private volatile long lastRequestTimeNs = System.nanoTime();

  private HostServer(LocalHost host) {
    this.host = host;
  }

  /** Serves until the controller ends the run, and returns the run's exit code. */
  public static int serveController(LocalHost host, AddressFile addresses, String hostName)
      throws IOException {
    TlsCredentials credentials = addresses.loadCredentials(hostName);
    Address address = addresses.getControlAddress(hostName);
    HostServer server = new HostServer(host);
    try (SSLServerSocket listener =
        (SSLServerSocket) credentials.getContext().getServerSocketFactory().createServerSocket()) {
      listener.setSSLParameters(credentials.createParameters());
      try {
        listener.bind(address.resolve());
      } catch (IOException e) {
        throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
      }
      Thread.ofPlatform()
          .name("control-listener")
          .daemon()
          .start(() -> server.acceptConnections(listener));
      return server.awaitExitCode();
    }
  }

  private int awaitExitCode() throws IOException {
    while (!Tasks.waitUntil(Duration.ofSeconds(1), exitCode::isDone)) {
      if (System.nanoTime() - lastRequestTimeNs > CONTROLLER_TIMEOUT.toNanos()) {
        throw new IOException(
            "the controller has sent nothing for " + CONTROLLER_TIMEOUT.toMinutes() + " minutes");
      }
    }
    return exitCode.join();
  }

  private void acceptConnections(SSLServerSocket listener) {
    while (!listener.isClosed()) {
      try {
        SSLSocket socket = (SSLSocket) listener.accept();
        Thread.ofPlatform()
            .name("control-connection")
            .daemon()
            .start(() -> serveConnection(socket));
      } catch (IOException e) {
        LOG.debug("Cannot accept a control connection", e);
      }
    }
  }

  private void serveConnection(SSLSocket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(HANDSHAKE_TIMEOUT_MS);
      socket.startHandshake();
      if (!(Identity.readPeer(socket.getSession()) instanceof Identity.Operator)) {
        throw new SSLPeerUnverifiedException("the certificate is not the controller's");
      }
      socket.setSoTimeout(0);
      BufferedReader requests =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      for (String line = requests.readLine(); line != null; line = requests.readLine()) {
        lastRequestTimeNs = System.nanoTime();
        ControlProtocol.Response response =
            ControlProtocol.invokeMethod(
                Host.class, host, Json.parseValue(line, ControlProtocol.Request.class));
        socket.getOutputStream().write((Json.formatValue(response) + "\n").getBytes(UTF_8));
        if (host.getExitCode().isDone()) {
          exitCode.complete(host.getExitCode().join());
        }
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.info(
          "The control connection from {} ended: {}",
          socket.getRemoteSocketAddress(),
          e.getMessage());
    }
  }
}
