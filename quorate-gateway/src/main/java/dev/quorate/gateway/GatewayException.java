package dev.quorate.gateway;

import dev.quorate.client.QuorateException;
import dev.quorate.client.tcc.TccStoreException;
import dev.quorate.client.tcc.TryRejectedException;

/** A failed request, with the status and the {@code code} of its response. */
final class GatewayException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;
  private final String code;

  GatewayException(int status, String code, String message) {
    super(message);
    this.status = status;
    this.code = code;
  }

  static GatewayException convertFailure(RuntimeException failure) {
    String message = String.valueOf(failure.getMessage());
    return switch (failure) {
      case GatewayException converted -> converted;
      case QuorateException refusal ->
          new GatewayException(findStatus(refusal), refusal.getCode().name(), message);
      case TryRejectedException _ -> new GatewayException(422, "TRY_REJECTED", message);
      case TccStoreException _ -> new GatewayException(503, "DATABASE_FAILED", message);
      case IllegalArgumentException _ -> new GatewayException(400, "INVALID_REQUEST", message);
      default -> new GatewayException(500, "INTERNAL_ERROR", "The gateway has failed; see its log");
    };
  }

  int getStatus() {
    return status;
  }

  String getCode() {
    return code;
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
