package dev.quorate.examples.checkout;

import org.springframework.dao.ConcurrencyFailureException;
import org.springframework.http.HttpStatus;
import org.springframework.http.ProblemDetail;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.RestControllerAdvice;

/** Reports a participant's lock conflict, after which the checkout may be repeated, as a 409. */
@RestControllerAdvice
public class ConflictResponses {
  @ExceptionHandler(ConcurrencyFailureException.class)
  ProblemDetail describeConflict() {
    return ProblemDetail.forStatusAndDetail(
        HttpStatus.CONFLICT, "Another checkout has locked the same rows; try again");
  }
}
