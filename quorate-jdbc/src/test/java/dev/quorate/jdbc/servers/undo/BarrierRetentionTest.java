package dev.quorate.jdbc.servers.undo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.jdbc.servers.AccountService;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.TestCluster;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** The barrier of a branch that has not voted stays, since its instance may be paused. */
final class BarrierRetentionTest {
  @Test
  void barrierSurvivesStepsOfTheDatabaseClock() throws Exception {
    try (ScratchDatabase database = new ScratchDatabase(Engine.MARIADB)) {
      AccountService.createAccount(database.getUrl());
      runService(database, Duration.ZERO);
      database.execute(
          "INSERT INTO quorate_undo (transaction_id, branch_id, sequence_number) VALUES (1, 1, 0)");

      runService(database, Duration.ZERO);
      runService(database, Duration.ofDays(30));

      assertThat(database.queryRows("SELECT branch_id FROM quorate_undo WHERE transaction_id = 1"))
          .containsExactly("1");
    }
  }

  private static void runService(ScratchDatabase database, Duration clockOffset) throws Exception {
    String url =
        database.getUrl()
            + "&sessionVariables=timestamp="
            + Instant.now().plus(clockOffset).getEpochSecond();
    try (AccountService service = new AccountService(database.getName(), url)) {
      service.debitAccount().commit();
      TestCluster.waitUntilIdle(database.getName());
    }
  }
}
