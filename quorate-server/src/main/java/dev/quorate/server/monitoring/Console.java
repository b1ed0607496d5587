package dev.quorate.server.monitoring;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.protocol.TransactionIds;
import dev.quorate.server.admin.AdminClient;
import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.admin.TransactionAdmin;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.core.LoopCore;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The web console's files, and its view of the whole cluster, which it gets as an operator does.
 */
final class Console {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
  private static final int ROW_COUNT = 20;
  private static final String TRANSACTION_PATH = "/api/transactions/";
  private static final String JAVASCRIPT = "text/javascript";

  private final RunningNode node;

  Console(RunningNode node) {
    this.node = node;
  }

  HttpReply answerRequest(String path) throws IOException {
    return switch (path) {
      case "/" -> readFile("index.html", "text/html");
      case "/console.css" -> readFile("console.css", "text/css");
      case "/console.js", "/elements.js", "/plot.js" -> readFile(path.substring(1), JAVASCRIPT);
      case "/api/status" -> readStatus();
      case "/api/details" -> readDetails();
      default ->
          path.startsWith(TRANSACTION_PATH)
              ? readTransaction(TransactionIds.parse(path.substring(TRANSACTION_PATH.length())))
              : HttpReply.createText(HTTP_NOT_FOUND, "There is no such page");
    };
  }

  private HttpReply readStatus() throws IOException {
    ClusterStatus status = createAdminClient().getClusterStatus();
    return HttpReply.createJson(
        Map.of(
            "health",
            status.describeHealth(),
            "problems",
            status.listResourceProblems(),
            "cluster",
            status));
  }

  private HttpReply readDetails() throws IOException {
    TransactionAdmin admin = new TransactionAdmin(createAdminClient(), REQUEST_TIMEOUT);
    return HttpReply.createJson(
        Map.of(
            "conflicts", admin.listConflicts(0, ROW_COUNT),
            "hot_keys", admin.listHotKeys(ROW_COUNT),
            "lock_waits", admin.listLockWaits(ROW_COUNT)));
  }

  private HttpReply readTransaction(long transactionId) throws IOException {
    TransactionAdmin admin = new TransactionAdmin(createAdminClient(), REQUEST_TIMEOUT);
    return HttpReply.createJson(admin.inspectTransaction(transactionId));
  }

  private AdminClient createAdminClient() throws IOException {
    List<Address> addresses =
        node.readEveryLoop(LoopCore::listNodes).stream().map(NodeEndpoint::address).toList();
    return new AdminClient(addresses, node.credentials().get().orElse(null), REQUEST_TIMEOUT);
  }

  private static HttpReply readFile(String name, String mediaType) throws IOException {
    try (InputStream file = Objects.requireNonNull(Console.class.getResourceAsStream(name), name)) {
      return new HttpReply(
          HTTP_OK, mediaType + "; charset=utf-8", new String(file.readAllBytes(), UTF_8));
    }
  }
}
