package dev.quorate.spring;

import dev.quorate.client.TransactionContext;
import jakarta.servlet.Filter;
import jakarta.servlet.http.HttpServletRequest;
import java.util.concurrent.Callable;
import javax.sql.DataSource;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.http.HttpStatus;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RequestMapping;
import org.springframework.web.bind.annotation.RestController;

/** A web service that knows nothing of Quorate beyond its properties. */
@EnableAutoConfiguration
@Import(WebSecurity.class)
@RestController
class ParticipantService {
  @Autowired private DataSource database;

  @Bean
  static Filter failingFilter() {
    return (request, response, chain) -> {
      if (((HttpServletRequest) request).getRequestURI().equals("/fail-in-filter")) {
        throw new IllegalStateException("Intended failure");
      }
      chain.doFilter(request, response);
    };
  }

  @RequestMapping("/insert/{name}")
  String insertEntry(@PathVariable String name) {
    Applications.insertEntry(database, name);
    return name;
  }

  @RequestMapping("/insert-async/{name}")
  Callable<String> insertEntryAsync(@PathVariable String name) {
    return () -> insertEntry(name);
  }

  @RequestMapping("/context")
  String describeContext() {
    return String.valueOf(TransactionContext.getCurrent());
  }

  @RequestMapping("/leave-context-bound")
  String leaveContextBound() {
    TransactionContext.forTransaction(1).bind();
    return "bound";
  }

  @RequestMapping("/fail")
  String throwUnhandled() {
    throw new IllegalStateException("Intended failure");
  }

  @RequestMapping("/fail-handled")
  String throwHandled() {
    throw new UnsupportedOperationException("Intended failure");
  }

  @RequestMapping("/fail-async")
  Callable<String> throwHandledAsync() {
    return this::throwHandled;
  }

  @RequestMapping("/not-found")
  ResponseEntity<String> returnNotFound() {
    return ResponseEntity.status(HttpStatus.NOT_FOUND).body("absent");
  }

  /** The status 200 hides the failure from everything but Quorate. */
  @ExceptionHandler(UnsupportedOperationException.class)
  String handleFailure() {
    return "handled";
  }
}
