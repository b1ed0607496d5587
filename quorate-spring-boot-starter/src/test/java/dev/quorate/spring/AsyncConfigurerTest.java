package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import javax.sql.DataSource;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Import;
import org.springframework.scheduling.annotation.AsyncConfigurer;
import org.springframework.scheduling.annotation.EnableAsync;
import org.springframework.scheduling.concurrent.ThreadPoolTaskExecutor;

/** The executor of an {@link AsyncConfigurer} is a bean, which the container initializes. */
class AsyncConfigurerTest {
  @Configuration
  @EnableAsync
  @Import({LifecycleTest.Service.class, PendingTaskTest.Tasks.class})
  static class InterfaceConfigurer implements AsyncConfigurer {
    @Bean
    @Override
    public Executor getAsyncExecutor() {
      return new ThreadPoolTaskExecutor();
    }
  }

  @Configuration
  @EnableAsync
  @Import({LifecycleTest.Service.class, PendingTaskTest.Tasks.class})
  static class CovariantConfigurer implements AsyncConfigurer {
    @Bean
    @Override
    public ThreadPoolTaskExecutor getAsyncExecutor() {
      return new ThreadPoolTaskExecutor();
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {InterfaceConfigurer.class, CovariantConfigurer.class})
  void taskFollowsTheOutcome(Class<?> configurer, @TempDir Path directory) throws Exception {
    try (var service =
        Applications.startWithEntryTable(configurer, directory, configurer.getSimpleName())) {
      Transactions transactions = service.getBean(Transactions.class);
      PendingTaskTest.Tasks tasks = service.getBean(PendingTaskTest.Tasks.class);
      DataSource source = service.getBean(DataSource.class);

      transactions.runGlobal(
          () -> tasks.startTask(() -> Applications.insertEntry(source, "committed")));
      FutureTask<Void> write =
          new FutureTask<>(() -> Applications.insertEntry(source, "undone"), null);
      transactions.runAndRollBack(
          () -> {
            tasks.startTask(write);
            write.get();
          });

      assertThat(Applications.readSettledEntries(source)).containsExactly("committed");
      assertThat(service.getBean("getAsyncExecutor")).isInstanceOf(ThreadPoolTaskExecutor.class);
    }
  }
}
