package dev.quorate.spring;

import dev.quorate.client.TransactionContext;
import jakarta.servlet.Filter;
import jakarta.servlet.http.HttpServletRequest;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import javax.sql.DataSource;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ApplicationEventPublisher;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.http.HttpStatus;
import org.springframework.http.ResponseEntity;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.transaction.event.TransactionPhase;
import org.springframework.transaction.event.TransactionalEventListener;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RequestMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.server.ResponseStatusException;

/** A web service that knows nothing of Quorate beyond its properties. */
@EnableAutoConfiguration
@Import(WebSecurity.class)
@RestController
class ParticipantService {
  final CompletableFuture<Integer> firstRowCount = new CompletableFuture<>();
  final List<String> listenerCalls = new CopyOnWriteArrayList<>();

  @Autowired private DataSource database;
  @Autowired private TransactionTemplate localTransactions;
  @Autowired private ApplicationEventPublisher events;

  @Autowired
  @Qualifier("applicationTaskExecutor")
  private Executor executor;

  record EntryInserted(String name) {}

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

  @RequestMapping("/insert-later/{name}")
  String insertEntryLater(@PathVariable String name) {
    executor.execute(() -> Applications.insertEntryAfterDelay(database, name));
    return name;
  }

  @RequestMapping("/publish/{name}")
  void insertAndPublish(@PathVariable String name) {
    localTransactions.executeWithoutResult(
        status -> events.publishEvent(new EntryInserted(insertEntry(name))));
  }

  @TransactionalEventListener
  void confirmEntry(EntryInserted event) {
    listenerCalls.add("confirm " + event.name());
  }

  @TransactionalEventListener(phase = TransactionPhase.AFTER_ROLLBACK)
  void cancelEntry(EntryInserted event) {
    listenerCalls.add("cancel " + event.name());
  }

  @RequestMapping("/count/{name}")
  Integer countEntries(@PathVariable String name) {
    Integer rowCount =
        new JdbcTemplate(database)
            .queryForObject(
                "SELECT count(*) FROM entry WHERE name = ? /* quorate:provisional */",
                Integer.class,
                name);
    firstRowCount.complete(rowCount);
    return rowCount;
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

  @RequestMapping("/require-api-key")
  String rejectRequest() {
    throw new ResponseStatusException(HttpStatus.FORBIDDEN);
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
