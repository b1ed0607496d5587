package dev.quorate.examples.checkout.order;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.OutcomeUnknownException;
import dev.quorate.client.QuorateException;
import org.springframework.dao.DataAccessException;
import org.springframework.http.HttpHeaders;
import org.springframework.http.HttpStatus;
import org.springframework.http.ResponseEntity;
import org.springframework.transaction.TransactionException;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.ResponseStatus;
import org.springframework.web.bind.annotation.RestControllerAdvice;
import org.springframework.web.client.RestClientException;

/** Tells the customer whether a failed checkout may be repeated. */
@RestControllerAdvice
class FailureResponses {
  @ExceptionHandler({
    RestClientException.class,
    DataAccessException.class,
    TransactionException.class
  })
  @ResponseStatus(HttpStatus.CONFLICT)
  String describeRollback(Exception failure) {
    return "Rolled back: " + failure.getMessage();
  }

  @ExceptionHandler
  ResponseEntity<String> describeRefusal(QuorateException failure) {
    if (failure.getCode() == ErrorCode.OVERLOADED) {
      return ResponseEntity.status(HttpStatus.SERVICE_UNAVAILABLE)
          .header(HttpHeaders.RETRY_AFTER, "1")
          .body(failure.getMessage());
    }
    return ResponseEntity.status(HttpStatus.CONFLICT).body(describeRollback(failure));
  }

  /** The order may exist, so the customer must not simply repeat it. */
  @ExceptionHandler
  @ResponseStatus(HttpStatus.GATEWAY_TIMEOUT)
  String describeUnknownOutcome(OutcomeUnknownException failure) {
    return failure.getMessage();
  }
}
