package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import dev.quorate.jdbc.outbox.Outbox;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.Lifecycle;

class UnclaimedEventTest {
  private static final String LOGGER_NAME = "dev.quorate.spring.internal.events";

  @EnableAutoConfiguration
  static class ServiceWithoutListener {}

  @Test
  void serviceWithoutAnyListenerReportsStoredEvents(@TempDir Path directory) throws Exception {
    List<String> messages = new CopyOnWriteArrayList<>();
    AppenderBase<ILoggingEvent> appender =
        new AppenderBase<>() {
          @Override
          protected void append(ILoggingEvent event) {
            messages.add(event.getFormattedMessage());
          }
        };
    appender.start();
    try (var service =
        Applications.startWithEntryTable(
            ServiceWithoutListener.class,
            directory,
            "unclaimed-events",
            "logging.level." + LOGGER_NAME + "=warn")) {
      DataSource source = service.getBean(DataSource.class);
      Lifecycle events = service.getBean("quorateDurableEvents", Lifecycle.class);
      events.stop();
      try (Outbox outbox = Outbox.open(source);
          Connection connection = source.getConnection()) {
        outbox.publishEvent(connection, "former-listener", "orders", null, new byte[0]);
        outbox.publishOnCommit(connection, "orders", null, new byte[0]);
      }
      ((Logger) LoggerFactory.getLogger(LOGGER_NAME)).addAppender(appender);

      events.start();

      Applications.waitUntilAsserted(
          () ->
              assertThat(String.join("\n", messages))
                  .contains("former-listener", "no EventPublisher bean"));
    } finally {
      ((Logger) LoggerFactory.getLogger(LOGGER_NAME)).detachAppender(appender);
    }
  }
}
