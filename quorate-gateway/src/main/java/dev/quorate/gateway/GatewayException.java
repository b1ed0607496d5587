package dev.quorate.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.quorate.client.CommitNotVisibleException;
import dev.quorate.client.DuplicateTransactionException;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.OutcomeUnknownException;
import dev.quorate.client.QuorateException;
import dev.quorate.client.tcc.TccStoreException;
import dev.quorate.client.tcc.TryRejectedException;
import dev.quorate.protocol.TransactionIds;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/** A failed request, with the status and the {@code code} of its response. */
final class GatewayException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;
  private final String code;

  GatewayException(int status, String code, String message) {
    this(status, code, message, null);
  }

  private GatewayException(int status, String code, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.status = status;
    this.code = code;
  }

  static GatewayException convertFailure(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    return switch (failure) {
      case GatewayException converted -> converted;
      case CommitNotVisibleException _ ->
          new GatewayException(504, "COMMIT_NOT_VISIBLE", message, failure);
      case OutcomeUnknownException unknown
          when unknown.getCause() instanceof QuorateException refusal
              && refusal.getCode() == ErrorCode.PERMISSION_DENIED ->
          convertFailure(refusal);
      case QuorateException refusal ->
          new GatewayException(findStatus(refusal), refusal.getCode().name(), message, refusal);
      case CancellationException _ ->
          new GatewayException(503, "UNAVAILABLE", "The caller has disconnected");
      case TryRejectedException _ -> new GatewayException(422, "TRY_REJECTED", message);
      case TccStoreException _ -> new GatewayException(503, "DATABASE_FAILED", message);
      case IllegalArgumentException _ -> new GatewayException(400, "INVALID_REQUEST", message);
      default -> new GatewayException(500, "INTERNAL_ERROR", "The gateway has failed; see its log");
    };
  }

  int getStatus() {
    return status;
  }

  JsonNode formatBody() {
    ObjectNode body = Json.createObject().put("code", code).put("message", getMessage());
    if (getCause() instanceof CommitNotVisibleException invisible) {
      return body.put("transactionId", TransactionIds.format(invisible.getTransactionId()));
    }
    return getCause() instanceof DuplicateTransactionException duplicate
        ? body.put("transactionId", TransactionIds.format(duplicate.getTransactionId()))
        : body;
  }

  private static int findStatus(QuorateException refusal) {
    return switch (refusal.getCode()) {
      case INVALID_REQUEST, LIMIT_EXCEEDED -> 400;
      case PERMISSION_DENIED -> 403;
      case UNAVAILABLE, OVERLOADED, BACKLOG_FULL, WRONG_DATABASE, CLOSED, INTERRUPTED -> 503;
      case OUTCOME_UNKNOWN -> 504;
      default -> 409;
    };
  }
}
