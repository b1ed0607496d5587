package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.TransactionContext;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.UUID;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ApplicationContext;
import org.springframework.test.annotation.DirtiesContext;
import org.springframework.test.context.ContextConfiguration;
import org.springframework.test.context.ContextConfigurationAttributes;
import org.springframework.test.context.MergedContextConfiguration;
import org.springframework.test.context.SmartContextLoader;
import org.springframework.test.context.TestContextManager;
import org.springframework.test.context.jdbc.Sql;

/** {@link LocalWrites} in an application's own tests, which Spring's test framework runs. */
class TestContextScopeTest {
  @TempDir private static Path directory;

  @EnableAutoConfiguration
  static class Service {
    final boolean hasScopeAtStartup = TransactionContext.isInLocalScope();
  }

  static class ServiceLoader implements SmartContextLoader {
    @Override
    public void processContextConfiguration(ContextConfigurationAttributes attributes) {}

    @Override
    public ApplicationContext loadContext(MergedContextConfiguration configuration) {
      return Applications.startWithEntryTable(
          Service.class, directory, "test-" + UUID.randomUUID(), "quorate.data-source.strict");
    }
  }

  @DirtiesContext
  @ContextConfiguration(loader = ServiceLoader.class)
  abstract static class ServiceCase {
    @Autowired DataSource database;
    @Autowired Service service;
  }

  @LocalWrites
  @Sql(
      statements = "INSERT INTO entry (name) VALUES ('script')",
      executionPhase = Sql.ExecutionPhase.BEFORE_TEST_CLASS)
  static class DeclaredClass extends ServiceCase {
    public void insertDeclared() {
      insertAndCheckEntries(database);
      assertThat(service.hasScopeAtStartup).isFalse();
    }
  }

  @Sql(statements = "INSERT INTO entry (name) VALUES ('script')")
  static class UndeclaredClass extends ServiceCase {
    @LocalWrites
    public void insertDeclared() {
      insertAndCheckEntries(database);
    }

    public void insertUndeclared() {
      insertAndCheckEntries(database);
    }
  }

  @Test
  void classAnnotationCoversScriptsAndMethodsButNotTheStartup() throws Exception {
    runCase(new DeclaredClass(), "insertDeclared");

    assertThat(TransactionContext.hasBinding()).isFalse();
  }

  @Test
  void methodAnnotationCoversOnlyThatMethodAndItsScripts() throws Exception {
    runCase(new UndeclaredClass(), "insertDeclared");

    assertThatThrownBy(() -> runCase(new UndeclaredClass(), "insertUndeclared"))
        .hasStackTraceContaining("without a declared scope");
  }

  private static void insertAndCheckEntries(DataSource database) {
    Applications.insertEntry(database, "method");
    assertThat(Applications.readSettledEntries(database))
        .containsExactlyInAnyOrder("script", "method");
  }

  private static void runCase(ServiceCase instance, String methodName) throws Exception {
    Method method = instance.getClass().getMethod(methodName);
    TestContextManager manager = new TestContextManager(instance.getClass());
    try {
      manager.beforeTestClass();
      manager.prepareTestInstance(instance);
      manager.beforeTestMethod(instance, method);
      method.invoke(instance);
      manager.afterTestMethod(instance, method, null);
    } finally {
      manager.afterTestClass();
    }
  }
}
