package dev.quorate.spring.grpc;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.context.InnerOutcomes;
import io.grpc.Metadata;
import io.grpc.Status;
import java.net.HttpURLConnection;
import java.util.Optional;

/** Maps gRPC to the headers and statuses in which the failure rules are defined. */
final class GrpcProtocol {
  static final Metadata.Key<String> TRANSACTION_KEY =
      Metadata.Key.of(TransactionContext.TRANSACTION_ID_HEADER, Metadata.ASCII_STRING_MARSHALLER);
  static final Metadata.Key<String> ROLLBACK_ONLY_KEY =
      Metadata.Key.of(TransactionContext.ROLLBACK_ONLY_HEADER, Metadata.ASCII_STRING_MARSHALLER);

  static final Metadata.Key<String> RECEIPT_KEY =
      Metadata.Key.of(TransactionContext.RECEIPT_HEADER, Metadata.ASCII_STRING_MARSHALLER);

  static final Metadata.Key<String> UNKNOWN_OUTCOMES_KEY =
      Metadata.Key.of(InnerOutcomes.HEADER, Metadata.ASCII_STRING_MARSHALLER);

  /** A trailer with the number of request messages that the handler got before its status. */
  static final Metadata.Key<String> MESSAGE_COUNT_KEY =
      Metadata.Key.of("Quorate-Message-Count", Metadata.ASCII_STRING_MARSHALLER);

  private GrpcProtocol() {}

  /** Returns the rollback reason for {@code status}, or nothing if it permits the commit. */
  static Optional<String> describeFailure(Status status) {
    if (convertToHttpStatus(status) != HttpURLConnection.HTTP_INTERNAL_ERROR) {
      return Optional.empty();
    }
    Throwable cause = status.getCause();
    return Optional.of(
        "gRPC status "
            + status.getCode()
            + (cause == null ? "" : ", " + cause.getClass().getName()));
  }

  /** A code that the gRPC library can generate by itself may mean that there was no response. */
  static int convertToHttpStatus(Status status) {
    return switch (status.getCode()) {
      case OK -> HttpURLConnection.HTTP_OK;
      case INVALID_ARGUMENT, NOT_FOUND, ALREADY_EXISTS, FAILED_PRECONDITION, OUT_OF_RANGE ->
          HttpURLConnection.HTTP_BAD_REQUEST;
      default -> HttpURLConnection.HTTP_INTERNAL_ERROR;
    };
  }
}
