package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.testdatabases.DatabaseProduct;
import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.Version;
import java.nio.file.Path;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.core.Ordered;
import org.springframework.orm.jpa.persistenceunit.PersistenceManagedTypes;
import org.springframework.retry.annotation.EnableRetry;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.transaction.support.DefaultTransactionDefinition;
import org.springframework.web.client.RestClient;

/** An application whose meaning would change fails at startup, with the step to take. */
class UpgradeTest {
  @EnableAutoConfiguration
  static class WithClient {
    @Bean
    RestClient restClient() {
      return RestClient.create();
    }
  }

  @EnableAutoConfiguration
  static class WithRequiresNew {
    @Transactional(propagation = Propagation.REQUIRES_NEW)
    public void writeAuditRow() {}
  }

  @EnableAutoConfiguration
  static class WithGlobalRequiresNew {
    @GlobalTransactional
    @Transactional(propagation = Propagation.REQUIRES_NEW)
    public void placeOrder() {}
  }

  @EnableAutoConfiguration
  @EnableRetry(order = Ordered.LOWEST_PRECEDENCE)
  @Import(RetryTest.SpringRetryService.class)
  static class WithInnerRetry {}

  @Entity
  public static class Document {
    @Id int id;
    @Version Instant version;
  }

  @EnableAutoConfiguration
  static class WithTimestampVersion {
    @Bean
    PersistenceManagedTypes managedTypes() {
      return PersistenceManagedTypes.of(Document.class.getName());
    }
  }

  static Stream<Arguments> listApplications() {
    return Stream.of(
        arguments(WithClient.class, new String[0], "Set quorate.participant-hosts"),
        arguments(
            WithRequiresNew.class,
            new String[0],
            "writeAuditRow uses REQUIRES_NEW. Set quorate.requires-new"),
        arguments(
            WithGlobalRequiresNew.class,
            new String[] {"quorate.requires-new=independent"},
            "placeOrder is @GlobalTransactional"),
        arguments(
            WithInnerRetry.class, new String[0], "would retry inside its global transaction"));
  }

  @ParameterizedTest
  @MethodSource("listApplications")
  void ambiguousApplicationDoesNotStart(
      Class<?> source, String[] properties, String expectedMessage, @TempDir Path directory) {
    assertThatThrownBy(
            () ->
                Applications.startWithEntryTable(
                    source, directory, source.getSimpleName(), properties))
        .hasStackTraceContaining(expectedMessage);
  }

  @Test
  void timestampVersionDoesNotStart() {
    assertThatThrownBy(
            () ->
                Applications.startApplication(
                    WithTimestampVersion.class,
                    "spring.autoconfigure.exclude=",
                    "spring.datasource.url="
                        + DatabaseServers.createDatabase(DatabaseProduct.POSTGRESQL, "documents"),
                    "quorate.resource-name=documents"))
        .hasStackTraceContaining("has the type java.time.Instant");
  }

  @Test
  void programmaticRequiresNewIsRefusedWithoutTheSetting(@TempDir Path directory) {
    try (ConfigurableApplicationContext application =
            Applications.startWithEntryTable(
                WithClient.class, directory, "template", "quorate.participant-hosts=");
        GlobalTransaction ignored =
            application.getBean(QuorateClient.class).begin(Applications.TIMEOUT)) {
      TransactionDefinition definition =
          new DefaultTransactionDefinition(TransactionDefinition.PROPAGATION_REQUIRES_NEW);

      assertThatThrownBy(
              () ->
                  application.getBean(PlatformTransactionManager.class).getTransaction(definition))
          .hasMessageContaining("Set quorate.requires-new");
    }
  }
}
