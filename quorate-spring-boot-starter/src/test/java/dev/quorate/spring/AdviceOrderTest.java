package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.DuplicateTransactionException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import org.aopalliance.intercept.MethodInterceptor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.aop.Advisor;
import org.springframework.aop.support.NameMatchMethodPointcutAdvisor;
import org.springframework.beans.factory.config.BeanDefinition;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.context.annotation.Role;
import org.springframework.retry.annotation.Backoff;
import org.springframework.retry.annotation.EnableRetry;
import org.springframework.retry.annotation.Retryable;
import org.springframework.transaction.annotation.EnableTransactionManagement;
import org.springframework.transaction.annotation.Transactional;

/** A method's global transaction encloses its local one, whichever order Spring's advice has. */
class AdviceOrderTest {
  @EnableAutoConfiguration
  @EnableTransactionManagement(order = 0)
  @Import({Transactions.class, Ledger.class})
  static class Service {}

  static class Ledger {
    @GlobalTransactional(propagation = GlobalTransactional.Propagation.NOT_SUPPORTED)
    @Transactional
    public void insertAndFail(DataSource database) {
      Applications.insertEntry(database, "half");
      throw new IllegalStateException("Intended failure");
    }
  }

  @EnableAutoConfiguration
  @EnableRetry
  @EnableTransactionManagement(order = 0)
  @Import({Transactions.class, Checkout.class})
  static class FallbackService {
    /** Like a circuit breaker, it replaces the exception of a method by a fallback's result. */
    @Bean
    @Role(BeanDefinition.ROLE_INFRASTRUCTURE)
    static Advisor fallbackAdvisor() {
      MethodInterceptor fallback =
          call -> {
            try {
              return call.proceed();
            } catch (IllegalStateException failure) {
              return "fallback";
            }
          };
      NameMatchMethodPointcutAdvisor advisor = new NameMatchMethodPointcutAdvisor(fallback);
      advisor.setMappedName("place*");
      advisor.setOrder(100);
      return advisor;
    }
  }

  static class Checkout {
    @GlobalTransactional(key = "#p0")
    public String placeOrder(String key, Runnable action) {
      action.run();
      return "placed";
    }

    @GlobalTransactional
    @Transactional
    public String placeOrderInLocalTransaction(Runnable action) {
      action.run();
      return "placed";
    }

    @GlobalTransactional(key = "#p0")
    @Transactional
    public void refundOrder(String key) {}

    @Retryable(backoff = @Backoff(delay = 1))
    @GlobalTransactional
    public void retryAction(Runnable action) {
      action.run();
    }
  }

  static class KeyedCheckout {
    @GlobalTransactional(key = "#p0")
    @Transactional
    public void placeOrder(String key) {}
  }

  @Import({FallbackService.class, KeyedCheckout.class})
  static class KeyedService {}

  @Test
  void failedMethodDoesNotCommitBesideItsFallback(@TempDir Path directory) {
    try (var application =
        Applications.startWithEntryTable(FallbackService.class, directory, "advice-fallback")) {
      Checkout checkout = application.getBean(Checkout.class);
      DataSource database = application.getBean(DataSource.class);
      Runnable failingDebit =
          () -> {
            Applications.insertEntry(database, "failed");
            throw new IllegalStateException("Intended failure");
          };
      AtomicInteger attemptCount = new AtomicInteger();

      assertThat(checkout.placeOrder("advice-fallback/1", failingDebit)).isEqualTo("fallback");
      assertThatThrownBy(() -> checkout.placeOrderInLocalTransaction(failingDebit))
          .isInstanceOf(RuntimeException.class);
      checkout.placeOrderInLocalTransaction(() -> Applications.insertEntry(database, "placed"));
      checkout.retryAction(
          () -> {
            if (attemptCount.incrementAndGet() == 1) {
              failingDebit.run();
            }
          });
      checkout.refundOrder("advice-fallback/2");

      assertThatThrownBy(() -> checkout.refundOrder("advice-fallback/2"))
          .isInstanceOf(DuplicateTransactionException.class);
      assertThat(Applications.readSettledEntries(database)).containsExactly("placed");
    }
  }

  @Test
  void keyThatWouldPrecedeOtherAdviceStopsTheStartup(@TempDir Path directory) {
    assertThatThrownBy(
            () ->
                Applications.startWithEntryTable(KeyedService.class, directory, "advice-key")
                    .close())
        .hasStackTraceContaining("KeyedCheckout.placeOrder has a key");
  }

  @Test
  void methodWithBothAnnotationsKeepsItsLocalTransaction(@TempDir Path directory) throws Exception {
    try (var application =
        Applications.startWithEntryTable(Service.class, directory, "advice-order")) {
      Transactions transactions = application.getBean(Transactions.class);
      DataSource database = application.getBean(DataSource.class);

      transactions.runGlobal(
          () ->
              assertThatThrownBy(() -> application.getBean(Ledger.class).insertAndFail(database))
                  .hasMessage("Intended failure"));
      transactions.runGlobalAndLocal(() -> Applications.insertEntry(database, "both"));

      assertThat(Applications.readSettledEntries(database)).containsExactly("both");
    }
  }
}
