package dev.quorate.server.monitoring;

import static dev.quorate.server.monitoring.RunningNode.ADMIN_TIMEOUT;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.coordinator.diagnosis.DiagnosticLog.Category;
import dev.quorate.protocol.BusinessKey;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.server.admin.AdminClient;
import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.admin.DiagnosisAdmin;
import dev.quorate.server.admin.GroupStatus;
import dev.quorate.server.admin.Problem;
import dev.quorate.server.admin.TransactionAdmin;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLDecoder;
import java.util.Map;
import java.util.Objects;

/**
 * The web console's files, and its view of the whole cluster, which it gets as an operator does.
 */
final class Console {

  private static final int ROW_COUNT = 100;
  private static final int DIAGNOSIS_COUNT = 20;
  private static final String TRANSACTION_PATH = "/api/transactions/";
  private static final String KEY_PATH = "/api/keys/";
  private static final String JAVASCRIPT = "text/javascript";

  private final RunningNode node;
  private final HistoryRecorder history;

  Console(RunningNode node, HistoryRecorder history) {
    this.node = node;
    this.history = history;
  }

  HttpReply answerRequest(String path) throws IOException {
    return switch (path) {
      case "/" -> readFile("index.html", "text/html");
      case "/console.css" -> readFile("console.css", "text/css");
      case "/console.js",
          "/cluster.js",
          "/elements.js",
          "/history.js",
          "/plot.js",
          "/transactions.js" ->
          readFile(path.substring(1), JAVASCRIPT);
      case "/api/status" -> readStatus();
      case "/api/history" -> HttpReply.createJson(history.getHistory());
      case "/api/details" -> readDetails();
      case "/api/diagnoses" -> readDiagnoses();
      case String keyPath when keyPath.startsWith(KEY_PATH) ->
          readKey(
              URLDecoder.decode(keyPath.substring(KEY_PATH.length()).replace("+", "%2B"), UTF_8));
      default ->
          path.startsWith(TRANSACTION_PATH)
              ? readTransaction(TransactionIds.parse(path.substring(TRANSACTION_PATH.length())))
              : HttpReply.createText(HTTP_NOT_FOUND, "There is no such page");
    };
  }

  private HttpReply readStatus() throws IOException {
    ClusterStatus status = node.createAdminClient().getClusterStatus();
    return HttpReply.createJson(
        Map.of(
            "health",
            status.describeHealth(),
            "problems",
            status.listProblems().stream().map(Problem::description).toList(),
            "cluster",
            status));
  }

  private HttpReply readDetails() throws IOException {
    TransactionAdmin admin =
        new TransactionAdmin(node.createAdminClient(), ADMIN_TIMEOUT, Console::hasDetails);
    return HttpReply.createJson(
        Map.of(
            "row_limit",
            ROW_COUNT,
            "conflicts",
            admin.listConflicts(0, ROW_COUNT),
            "hot_keys",
            admin.listHotKeys(ROW_COUNT),
            "lock_waits",
            admin.listLockWaits(ROW_COUNT)));
  }

  private HttpReply readDiagnoses() throws IOException {
    AdminClient client = node.createAdminClient();
    DiagnosisAdmin admin = new DiagnosisAdmin(client, client.getClusterStatus());
    return HttpReply.createJson(
        Map.of(
            "rollbacks", admin.listDiagnoses(Category.ROLLED_BACK, DIAGNOSIS_COUNT),
            "slow", admin.listDiagnoses(Category.SLOW, DIAGNOSIS_COUNT)));
  }

  private HttpReply readTransaction(long transactionId) throws IOException {
    TransactionAdmin admin = new TransactionAdmin(node.createAdminClient(), ADMIN_TIMEOUT);
    return HttpReply.createJson(admin.inspectTransaction(transactionId));
  }

  private HttpReply readKey(String key) throws IOException {
    TransactionAdmin admin = new TransactionAdmin(node.createAdminClient(), ADMIN_TIMEOUT);
    return readTransaction(admin.findTransactionId(new BusinessKey(key)));
  }

  private static boolean hasDetails(GroupStatus group) {
    return group.hasLeader()
        && group.resources().stream()
            .anyMatch(resource -> resource.waiterCount() > 0 || resource.conflictCount() > 0);
  }

  private static HttpReply readFile(String name, String mediaType) throws IOException {
    try (InputStream file = Objects.requireNonNull(Console.class.getResourceAsStream(name), name)) {
      return new HttpReply(
          HTTP_OK, mediaType + "; charset=utf-8", new String(file.readAllBytes(), UTF_8));
    }
  }
}
