package dev.quorate.testkit.bench.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.server.config.Address;
import dev.quorate.server.security.NodeSockets;
import dev.quorate.server.security.TlsCredentials;
import dev.quorate.testkit.bench.host.Host;
import dev.quorate.testkit.bench.host.HostPlan;
import dev.quorate.testkit.cluster.ControlProtocol;
import dev.quorate.testkit.cluster.Json;
import dev.quorate.testkit.cluster.ProcessException;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.time.Duration;
import java.util.Deque;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;

/** The controller's connections to another machine. A failed call is never repeated. */
public final class RemoteHost {
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(5);

  /** A machine with workers may be overloaded, and the run cannot go on without it. */
  private static final Duration WORKER_SHORT_TIMEOUT = Duration.ofMinutes(2);

  /** The methods that are also called on machines that may be down or cut off. */
  private static final Set<String> SHORT_METHODS = Set.of("getState", "getTimeUs", "finishRun");

  private final Address address;
  private final TlsCredentials credentials;
  private final Duration shortTimeout;
  private final Deque<Socket> idleSockets = new ConcurrentLinkedDeque<>();

  private RemoteHost(Address address, TlsCredentials credentials, Duration shortTimeout) {
    this.shortTimeout = shortTimeout;
    this.address = address;
    this.credentials = credentials;
  }

  /**
   * Returns a proxy for a machine, without connecting. Its calls throw {@link ProcessException}.
   */
  public static Host createProxy(AddressFile addresses, HostPlan plan) throws IOException {
    RemoteHost remote =
        new RemoteHost(
            addresses.getControlAddress(plan.name()),
            addresses.loadCredentials(addresses.listHostNames().getFirst()),
            plan.hasWorkers() ? WORKER_SHORT_TIMEOUT : SHORT_TIMEOUT);
    return ControlProtocol.createProxy(Host.class, "host " + plan.name(), remote::sendRequest);
  }

  private ControlProtocol.Response sendRequest(ControlProtocol.Request request) {
    Socket socket = idleSockets.pollFirst();
    try {
      if (socket == null) {
        socket = NodeSockets.openSocket(address, credentials, SHORT_TIMEOUT);
      }
      socket.setSoTimeout(
          (int)
              (SHORT_METHODS.contains(request.method())
                      ? shortTimeout
                      : ControlProtocol.CALL_TIMEOUT)
                  .toMillis());
      socket.getOutputStream().write((Json.formatValue(request) + "\n").getBytes(UTF_8));
      // Nothing follows the response, so the reader cannot consume a later one.
      String line =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
      if (line == null) {
        throw new EOFException("connection closed");
      }
      idleSockets.addFirst(socket);
      return Json.parseValue(line, ControlProtocol.Response.class);
    } catch (IOException e) {
      // The idle connections predate the failure, and are probably broken too.
      for (Socket broken = socket; broken != null; broken = idleSockets.pollFirst()) {
        closeSocket(broken, e);
      }
      throw new ProcessException(
          "host " + address + " did not answer " + request.method() + ": " + e.getMessage(), e);
    }
  }

  private static void closeSocket(Socket socket, IOException primaryFailure) {
    try {
      socket.setSoTimeout(1);
      socket.close();
    } catch (IOException e) {
      primaryFailure.addSuppressed(e);
    }
  }
}
