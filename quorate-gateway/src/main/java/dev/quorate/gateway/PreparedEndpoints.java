package dev.quorate.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.prepared.ExternalBranch;
import dev.quorate.jdbc.internal.prepared.PreparedResource;
import dev.quorate.protocol.TransactionHeader;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Registers the branches that the service runs on its own connections, and votes for them. Each is
 * the callee of a call. A restart forgets the open ones, whose transactions then roll back.
 */
final class PreparedEndpoints {
  /** The signature keeps a caller that only knows the ids from ending the branch. */
  private record CallKey(long transactionId, long signature, long callId) {
    CallKey(TransactionHeader header) {
      this(header.transactionId(), header.signature(), header.callId());
    }
  }

  private final PreparedResource resource;
  private final Map<CallKey, CompletableFuture<ExternalBranch>> branchesByCall =
      new ConcurrentHashMap<>();

  PreparedEndpoints(PreparedResource resource) throws SQLException {
    ExternalBranch.checkResource(resource);
    this.resource = resource;
  }

  void addRoutes(Router router) {
    router.addBlockingRoute("/v1/prepared/begin", this::beginBranch);
    router.addBlockingRoute("/v1/prepared/end", this::endBranch);
    router.addBlockingRoute("/v1/prepared/status", this::getStatus);
  }

  private JsonNode beginBranch(JsonNode body) {
    Json.checkFields(body, "header");
    TransactionHeader header = TransactionEndpoints.getHeader(body);
    CallKey key = new CallKey(header);
    CompletableFuture<ExternalBranch> branch = new CompletableFuture<>();
    if (header.callId() == 0 || branchesByCall.putIfAbsent(key, branch) != null) {
      throw new IllegalArgumentException("A branch needs a header with a new call id other than 0");
    }
    try {
      branch.complete(
          ExternalBranch.beginBranch(
              resource,
              TransactionContext.fromHeader(header),
              () -> branchesByCall.remove(key, branch)));
    } catch (SQLException failure) {
      throw convertFailure(failure);
    } finally {
      if (!branch.isDone()) {
        branchesByCall.remove(key, branch);
      }
    }
    ExternalBranch.Scripts scripts = branch.join().getScripts();
    return Json.createObject()
        .put("beginSql", scripts.beginSql())
        .put("writeCheckSql", scripts.writeCheckSql())
        .put("readOnlyEndSql", scripts.readOnlyEndSql())
        .put("prepareSql", scripts.prepareSql());
  }

  private JsonNode endBranch(JsonNode body) {
    Json.checkFields(body, "header", "result");
    String resultName = Json.getText(body, "result");
    List<ExternalBranch.Result> results = List.of(ExternalBranch.Result.values());
    ExternalBranch.Result result =
        results.stream()
            .filter(each -> each.name().equals(resultName))
            .findFirst()
            .orElseThrow(
                () -> new IllegalArgumentException("The field result must be one of " + results));
    CallKey key = new CallKey(TransactionEndpoints.getHeader(body));
    CompletableFuture<ExternalBranch> branch = branchesByCall.get(key);
    if (branch == null || !branch.isDone() || !branchesByCall.remove(key, branch)) {
      throw new GatewayException(
          409,
          "TRANSACTION_CLOSED",
          "The gateway has no open branch for this header. It has ended or timed out, or the gateway has restarted");
    }
    try {
      return Json.createObject().put("receipt", branch.join().endBranch(result));
    } catch (SQLException failure) {
      throw convertFailure(failure);
    }
  }

  private JsonNode getStatus(JsonNode body) {
    Json.checkFields(body);
    return Json.createObject()
        .put("oldestPreparedAgeMs", resource.monitor().getOldestAge().toMillis());
  }

  private static RuntimeException convertFailure(SQLException failure) {
    return failure.getCause() instanceof QuorateException refusal
        ? refusal
        : new GatewayException(503, "DATABASE_FAILED", String.valueOf(failure.getMessage()));
  }
}
