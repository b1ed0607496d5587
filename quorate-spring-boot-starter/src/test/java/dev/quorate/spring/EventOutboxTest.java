package dev.quorate.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.jdbc.outbox.EventPublisher;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.support.TransactionTemplate;

class EventOutboxTest {
  private static final List<String> PAYLOADS = new CopyOnWriteArrayList<>();

  @EnableAutoConfiguration
  @Import(Transactions.class)
  static class Service {
    /** It refuses the first attempt of one event, after later ones could have been sent. */
    @Bean
    EventPublisher publisher() {
      return event -> {
        String payload = new String(event.payload(), UTF_8);
        if (payload.equals("joined") && event.failureCount() == 0) {
          return CompletableFuture.runAsync(
              () -> {
                throw new IllegalStateException("refused");
              },
              CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS));
        }
        return CompletableFuture.completedFuture(PAYLOADS.add(payload));
      };
    }
  }

  @Test
  void committedEventsArePublishedInOrder(@TempDir Path directory) throws Exception {
    try (var service = Applications.startWithEntryTable(Service.class, directory, "event-outbox")) {
      Transactions transactions = service.getBean(Transactions.class);
      var local = new TransactionTemplate(service.getBean(PlatformTransactionManager.class));
      Consumer<String> publication =
          payload ->
              service
                  .getBean(EventOutbox.class)
                  .publishOnCommit("orders", "key", payload.getBytes(UTF_8));

      assertThatThrownBy(() -> transactions.runAndFail(() -> publication.accept("rolled back")))
          .isInstanceOf(Transactions.IntendedFailure.class);
      local.executeWithoutResult(
          status -> {
            publication.accept("rolled back locally");
            status.setRollbackOnly();
          });
      transactions.runGlobal(
          () -> {
            local.executeWithoutResult(status -> List.of("joined", "next").forEach(publication));
            publication.accept("separate");
          });
      local.executeWithoutResult(status -> publication.accept("local"));
      publication.accept("autocommit");

      Applications.waitUntilAsserted(
          () ->
              assertThat(PAYLOADS)
                  .containsExactly("joined", "next", "separate", "local", "autocommit"));
    }
  }
}
