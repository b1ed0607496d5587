package dev.quorate.spring;

import static dev.quorate.spring.Applications.readSettledEntries;
import static org.assertj.core.api.Assertions.assertThat;

import io.github.resilience4j.circuitbreaker.CircuitBreaker;
import io.github.resilience4j.circuitbreaker.CircuitBreakerRegistry;
import java.nio.file.Path;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.cloud.openfeign.EnableFeignClients;
import org.springframework.cloud.openfeign.FallbackFactory;
import org.springframework.cloud.openfeign.FeignClient;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Import;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;

/** A circuit breaker moves a Feign call to another thread, or replaces it with a fallback. */
class FeignCircuitBreakerTest {
  @FeignClient(name = "entries", url = "${participant-url}", fallbackFactory = Fallback.class)
  public interface EntryClient {
    @GetMapping("/insert/{name}")
    String insertEntry(@PathVariable String name);
  }

  static class Fallback implements FallbackFactory<EntryClient> {
    @Override
    public EntryClient create(Throwable cause) {
      return name -> "fallback";
    }
  }

  @EnableAutoConfiguration
  @EnableFeignClients(clients = EntryClient.class)
  @Import({Transactions.class, Fallback.class})
  static class Caller {}

  @Test
  void callJoinsTheTransactionAndFallbackRollsItBack(@TempDir Path directory) throws Exception {
    try (ConfigurableApplicationContext participant =
            Applications.startWithEntryTable(
                ParticipantService.class,
                directory,
                "feign-participant",
                "spring.main.web-application-type=servlet");
        ConfigurableApplicationContext caller =
            Applications.startWithEntryTable(
                Caller.class,
                directory,
                "feign-caller",
                "participant-url=" + Applications.getBaseUrl(participant),
                "spring.cloud.openfeign.circuitbreaker.enabled=true",
                "resilience4j.timelimiter.configs.default.timeout-duration=60s",
                "quorate.participant-hosts=127.0.0.1")) {
      Transactions transactions = caller.getBean(Transactions.class);
      EntryClient client = caller.getBean(EntryClient.class);

      transactions.runGlobal(() -> client.insertEntry("committed"));
      transactions.runAndRollBack(
          () -> assertThat(client.insertEntry("undone")).isEqualTo("undone"));
      caller
          .getBean(CircuitBreakerRegistry.class)
          .getAllCircuitBreakers()
          .forEach(CircuitBreaker::transitionToForcedOpenState);
      transactions.assertRollback(
          () -> assertThat(client.insertEntry("rejected")).isEqualTo("fallback"));

      assertThat(readSettledEntries(participant.getBean(DataSource.class)))
          .containsExactly("committed");
    }
  }
}
