package dev.quorate.spring;

import java.util.function.IntSupplier;
import org.springframework.context.annotation.Import;
import org.springframework.resilience.annotation.EnableResilientMethods;
import org.springframework.resilience.annotation.Retryable;
import org.springframework.transaction.annotation.Transactional;

/** Runs the retry tests with the annotation that Spring 7 added. */
class FrameworkRetryTest extends RetryTest {
  static class FrameworkRetryService implements RetryingService {
    @Override
    @Retryable(maxRetries = 2, delay = 1)
    @GlobalTransactional
    @Transactional
    public int runAction(IntSupplier action) {
      return action.getAsInt();
    }
  }

  @EnableResilientMethods
  @Import({UnreliableClient.class, FrameworkRetryService.class})
  static class FrameworkRetry {}

  @Override
  Class<?> getConfiguration() {
    return FrameworkRetry.class;
  }
}
