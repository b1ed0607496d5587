package dev.quorate.server.monitoring;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import dev.quorate.server.admin.Problem;
import dev.quorate.server.admin.ResourceStatus;
import dev.quorate.server.core.LoopCore;
import dev.quorate.server.security.Identity;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides who may read which path. Nothing that is served over HTTP changes any state. */
public final class HttpRoutes {
  public static final String HEALTH_PATH = "/health";
  public static final String READINESS_PATH = "/ready";

  private final RunningNode node;
  private final NodeMetrics metrics;
  private final Console console;
  private final ReadinessProbe readiness;

  public HttpRoutes(RunningNode node, HistoryRecorder history) {
    this.node = node;
    this.metrics = new NodeMetrics(node);
    this.readiness = new ReadinessProbe(node);
    this.console = new Console(node, history);
  }

  /**
   * Answers a GET request. It blocks, so it must not run on an event loop.
   *
   * @param caller null for a caller without a certificate, such as a load balancer's probe
   */
  public HttpReply answerRequest(String path, @Nullable Identity caller) {
    boolean isOperator = caller instanceof Identity.Operator;
    try {
      return switch (path) {
        case HEALTH_PATH -> checkHealth();
        case READINESS_PATH -> checkReadiness();
        case "/metrics" ->
            isOperator || caller instanceof Identity.Monitor
                ? metrics.scrapeMetrics()
                : refuseCaller("a monitor's or an operator's");
        default -> isOperator ? console.answerRequest(path) : refuseCaller("an operator's");
      };
    } catch (IllegalArgumentException e) {
      return HttpReply.createText(HTTP_BAD_REQUEST, String.valueOf(e.getMessage()));
    } catch (IOException e) {
      return HttpReply.createText(HTTP_UNAVAILABLE, String.valueOf(e.getMessage()));
    }
  }

  /** A restart repairs no resource, so only the text reports one, and without its name. */
  private HttpReply checkHealth() throws IOException {
    int problemCount = node.readEveryLoop(HttpRoutes::listResourceProblems).size();
    return HttpReply.createText(
        HTTP_OK,
        problemCount == 0
            ? "healthy"
            : "unhealthy: " + problemCount + " resource problems; `quorate status` lists them");
  }

  private static List<Problem> listResourceProblems(LoopCore core) {
    return core.listGroups().stream()
        .filter(group -> group.getReplica().isLeading())
        .flatMap(group -> group.getCoordinator().getStatistics().resources().stream())
        .flatMap(
            resource ->
                ResourceStatus.describeResource(resource, /* groupId= */ 0).listProblems().stream())
        .toList();
  }

  private HttpReply checkReadiness() throws IOException {
    List<Integer> groupIds = readiness.listUnreadyGroupIds();
    return groupIds.isEmpty()
        ? HttpReply.createText(HTTP_OK, "ready")
        : HttpReply.createText(HTTP_UNAVAILABLE, "Not ready in the groups " + groupIds);
  }

  private static HttpReply refuseCaller(String expectedRole) {
    return HttpReply.createText(HTTP_FORBIDDEN, "This path needs " + expectedRole + " certificate");
  }
}
