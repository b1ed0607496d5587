package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.Transactions.Work;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.sql.DataSource;
import org.apache.ibatis.annotations.Insert;
import org.apache.ibatis.annotations.Update;
import org.apache.ibatis.session.ExecutorType;
import org.apache.ibatis.session.SqlSessionFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mybatis.spring.SqlSessionTemplate;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Import;
import org.springframework.jdbc.core.JdbcTemplate;

/** A future's callback writes through the MyBatis session of the completing thread. */
class MyBatisCallbackTest {
  private static ConfigurableApplicationContext application;
  private static Transactions transactions;
  private static DataSource database;

  @EnableAutoConfiguration
  @Import(Transactions.class)
  static class Service {}

  interface Statements {
    @Insert("INSERT INTO audit (name) VALUES (#{name})")
    void insertAudit(String name);

    @Update("UPDATE audit SET name = name || #{suffix}")
    void appendToAudit(String suffix);

    @Insert("INSERT INTO entry (name) VALUES (#{name})")
    void insertEntry(String name);
  }

  @BeforeAll
  static void startService(@TempDir Path directory) throws Exception {
    DataSource pool = Applications.createPool(directory.resolve("mybatis-callback.db"));
    try (AutoCloseable ignored = (AutoCloseable) pool) {
      new JdbcTemplate(pool).execute("CREATE TABLE audit (name TEXT PRIMARY KEY)");
    }
    application =
        Applications.startWithEntryTable(
            Service.class,
            directory,
            "mybatis-callback",
            "spring.flyway.baseline-on-migrate=true",
            "spring.flyway.baseline-version=0",
            "quorate.data-source.strict=true",
            "quorate.data-source.excluded-tables=audit");
    transactions = application.getBean(Transactions.class);
    database = application.getBean(DataSource.class);
    application.getBean(SqlSessionFactory.class).getConfiguration().addMapper(Statements.class);
  }

  @AfterAll
  static void stopService() {
    application.close();
  }

  @BeforeEach
  void deleteRows() {
    TransactionContext.runLocal(
        () -> new JdbcTemplate(database).batchUpdate("DELETE FROM audit", "DELETE FROM entry"));
  }

  @ParameterizedTest
  @EnumSource
  void callbackWritesExcludedTableInOrder(ExecutorType type) throws Exception {
    Statements statements = createMapper(type);
    CompletableFuture<String> source = new CompletableFuture<>();
    CompletableFuture<Void> stage = source.thenAccept(statements::appendToAudit);

    runInScope(
        /* isGlobal= */ false,
        () -> {
          statements.insertEntry("order");
          statements.insertAudit("order");
          source.complete(" paid");
        });

    stage.join();
    assertThat(readAuditRows()).containsExactly("order paid");
    assertThat(Applications.readSettledEntries(database)).containsExactly("order");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callbackDoesNotWriteOtherTableAfterExcludedOne(boolean isGlobal) {
    Statements statements = createMapper(ExecutorType.BATCH);
    CompletableFuture<String> source = new CompletableFuture<>();
    CompletableFuture<Void> stage =
        source.thenAccept(
            name -> {
              statements.insertAudit(name);
              statements.insertEntry(name);
            });

    var unusedFailure = catchThrowable(() -> runInScope(isGlobal, () -> source.complete("stage")));

    assertThatThrownBy(stage::join).hasStackTraceContaining("dependent stage");
    assertThat(Applications.readSettledEntries(database)).isEmpty();
  }

  private static Statements createMapper(ExecutorType type) {
    return new SqlSessionTemplate(application.getBean(SqlSessionFactory.class), type)
        .getMapper(Statements.class);
  }

  private static List<String> readAuditRows() {
    return new JdbcTemplate(database).queryForList("SELECT name FROM audit", String.class);
  }

  private static void runInScope(boolean isGlobal, Work work) throws Exception {
    if (isGlobal) {
      transactions.runGlobalAndLocal(work);
    } else {
      TransactionContext.runLocal(() -> transactions.runLocal(work));
    }
  }
}
