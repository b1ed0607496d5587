package dev.quorate.jdbc.servers.undo;

import static dev.quorate.jdbc.servers.AccountService.createAccount;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.QuorateSchema;
import dev.quorate.jdbc.servers.AccountService;
import dev.quorate.jdbc.servers.DatabaseProxy;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An undo runs within 10 s although the connection or the instance that has it is broken. */
final class PhaseTwoConnectionTest {
  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.failures.ReplicationTest#listEngines")
  void halfOpenConnectionIsReplaced(Engine engine) throws Exception {
    try (ScratchDatabase database = new ScratchDatabase(engine);
        DatabaseProxy proxy = new DatabaseProxy(engine.getServer().getPort());
        AccountService service =
            new AccountService(database.getName(), proxy.convertUrl(database.getUrl()))) {
      createAccount(database.getUrl());
      GlobalTransaction transaction = service.debitAccount();
      service.pool.getHikariPoolMXBean().softEvictConnections();
      proxy.silenceConnections();

      transaction.rollback();

      waitUntilUndone(database);
    }
  }

  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.failures.ReplicationTest#listEngines")
  void connectionThatWasClosedWhileIdleFailsNoTransaction(Engine engine) throws Exception {
    try (ScratchDatabase database = new ScratchDatabase(engine);
        DatabaseProxy proxy = new DatabaseProxy(engine.getServer().getPort());
        AccountService service =
            new AccountService(database.getName(), proxy.convertUrl(database.getUrl()))) {
      createAccount(database.getUrl());
      Thread.sleep(1_500); // The idle period after which a connection is validated.
      proxy.closeConnections();

      service.debitAccount().rollback();

      waitUntilUndone(database);
    }
  }

  @Test
  void instanceWithoutAPrivilegeLeavesTheUndoToAnother() throws Exception {
    try (ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL)) {
      String name = database.getName();
      database.execute(QuorateSchema.getStatements("postgresql").toArray(String[]::new));
      database.execute(
          "CREATE ROLE %s LOGIN PASSWORD 'secret'".formatted(name),
          "GRANT USAGE ON SCHEMA %1$s TO %1$s".formatted(name),
          "GRANT ALL ON ALL TABLES IN SCHEMA %1$s TO %1$s".formatted(name));
      createAccount(database.getUrl());
      try (AccountService ignored =
              new AccountService(name, database.getUrl() + "&user=" + name + "&password=secret");
          AccountService healthy = new AccountService(name, database.getUrl())) {
        healthy.debitAccount().rollback();

        waitUntilUndone(database);
      }
    }
  }

  private static void waitUntilUndone(ScratchDatabase database) {
    createWait()
        .atMost(Duration.ofSeconds(10))
        .untilAsserted(
            () ->
                assertThat(database.queryRows("SELECT balance FROM account"))
                    .containsExactly("100"));
  }
}
