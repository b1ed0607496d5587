package dev.quorate.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.Outcome;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.core.ClientCore;
import dev.quorate.client.internal.participant.CallReceipts;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.TransactionHeader;
import dev.quorate.protocol.TransactionIds;
import java.time.Duration;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** Begins, joins and decides transactions. The service keeps the header and the calls' receipts. */
final class TransactionEndpoints {
  private static final int TOKEN_LENGTH = 16;

  private final ClientCore client;

  TransactionEndpoints(ClientCore client) {
    this.client = client;
  }

  void addRoutes(Router router) {
    router.addAbandonableRoute("/v1/begin", this::beginTransaction);
    router.addRoute("/v1/commit", this::commitTransaction);
    router.addRoute("/v1/rollback", this::rollBackTransaction);
    router.addRoute("/v1/outcome", this::queryOutcome);
    router.addRoute("/v1/join", this::joinTransaction);
    router.addRoute("/v1/receipt", TransactionEndpoints::createReceipt);
  }

  static TransactionHeader getHeader(JsonNode body) {
    return TransactionHeader.parseValue(Json.getText(body, "header"));
  }

  private CompletableFuture<JsonNode> beginTransaction(
      JsonNode body, CompletionStage<Void> abandonment) {
    Json.checkFields(body, "timeoutMs", "key");
    JsonNode timeoutMs = body.path("timeoutMs");
    if (!timeoutMs.isInt()
        || timeoutMs.intValue() < 1
        || timeoutMs.intValue() > Limits.MAX_TIMEOUT_MS) {
      throw new IllegalArgumentException(
          "The field timeoutMs must be an integer from 1 to " + Limits.MAX_TIMEOUT_MS);
    }
    Duration timeout = Duration.ofMillis(timeoutMs.intValue());
    if (!body.has("key")) {
      return client.beginTransferableAsync(timeout).thenApply(this::formatBegin);
    }
    CompletableFuture<GlobalTransaction> begin =
        client.beginWithKeyAsync(Json.getText(body, "key"), timeout);
    // Nobody could end the transaction, so it would hold the key until its timeout.
    var _ =
        abandonment.thenRun(
            () -> {
              begin.cancel(/* mayInterruptIfRunning= */ false);
              var _ = begin.thenCompose(GlobalTransaction::rollbackAsync);
            });
    return begin.thenApply(this::formatBegin);
  }

  private JsonNode formatBegin(GlobalTransaction transaction) {
    TransactionContext context = transaction.getContext();
    return Json.createObject()
        .put("transactionId", context.toString())
        .put(
            "header",
            new TransactionHeader(
                    context.getTransactionId(), context.getSignature(), context.getRemainingTime())
                .formatValue())
        .put("commitToken", HexFormat.of().toHexDigits(client.getCommitToken(transaction)));
  }

  private CompletableFuture<JsonNode> commitTransaction(JsonNode body) {
    Json.checkFields(body, "header", "commitToken", "calls");
    String token = Json.getText(body, "commitToken");
    // For the token 0, the client would send its own.
    if (token.length() != TOKEN_LENGTH
        || !token.chars().allMatch(HexFormat::isHexDigit)
        || HexFormat.fromHexDigitsToLong(token) == 0) {
      throw new IllegalArgumentException(
          "The field commitToken must be that of the begin's response");
    }
    GlobalTransaction transaction =
        client.resumeTransaction(getHeader(body), HexFormat.fromHexDigitsToLong(token));
    addReceipts(transaction.getContext(), body);
    return transaction.commitAsync().thenApply(_ -> formatOutcome(Outcome.COMMITTED));
  }

  private CompletableFuture<JsonNode> rollBackTransaction(JsonNode body) {
    Json.checkFields(body, "header", "reason");
    GlobalTransaction transaction =
        client.resumeTransaction(getHeader(body), /* initiatorToken= */ 0);
    if (body.has("reason")) {
      transaction.getContext().markRollbackOnly(Json.getText(body, "reason"));
    }
    return transaction.rollbackAsync().thenApply(_ -> formatOutcome(Outcome.ROLLED_BACK));
  }

  private CompletableFuture<JsonNode> queryOutcome(JsonNode body) {
    Json.checkFields(body, "transactionId");
    return client
        .queryOutcomeAsync(TransactionIds.parse(Json.getText(body, "transactionId")))
        .thenApply(TransactionEndpoints::formatOutcome);
  }

  private CompletableFuture<JsonNode> joinTransaction(JsonNode body) {
    Json.checkFields(body, "header");
    TransactionContext context = TransactionContext.fromHeader(getHeader(body));
    return client
        .verifyContextAsync(context)
        .thenApply(_ -> Json.createObject().put("transactionId", context.toString()));
  }

  private static CompletableFuture<JsonNode> createReceipt(JsonNode body) {
    Json.checkFields(body, "header", "calls");
    TransactionContext context = TransactionContext.fromHeader(getHeader(body));
    addReceipts(context, body);
    return CompletableFuture.completedFuture(
        Json.createObject().put("receipt", context.createReceipt()));
  }

  /** A call without a valid receipt makes {@code context} rollback-only. */
  private static void addReceipts(TransactionContext context, JsonNode body) {
    if (!body.path("calls").isArray()) {
      throw new IllegalArgumentException(
          "The field calls must be an array of every call that was sent");
    }
    Set<Long> callIds = new HashSet<>();
    for (JsonNode call : body.get("calls")) {
      Json.checkFields(call, "header", "receipt");
      TransactionHeader header = getHeader(call);
      if (header.transactionId() != context.getTransactionId()
          || header.callId() == 0
          || !callIds.add(header.callId())) {
        throw new IllegalArgumentException(
            "Each call's header must name transaction "
                + context
                + ", and have its own call id other than 0");
      }
      String refusal =
          CallReceipts.forContext(context)
              .addReceipt(
                  header.callId(),
                  call.hasNonNull("receipt") ? Json.getText(call, "receipt") : null);
      if (refusal != null) {
        context.markRollbackOnly(refusal);
      }
    }
  }

  private static ObjectNode formatOutcome(Outcome outcome) {
    return Json.createObject().put("outcome", outcome.name());
  }
}
