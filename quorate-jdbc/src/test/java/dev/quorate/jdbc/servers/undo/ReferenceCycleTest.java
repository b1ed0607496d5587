package dev.quorate.jdbc.servers.undo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Statements that no order of single-row writes can revert. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listAll")
final class ReferenceCycleTest extends EngineTest {
  @Test
  void deleteOfMutualReferencesIsUndone() throws Exception {
    createPeople("ON DELETE CASCADE");
    wrapped.assertUndone("person", "DELETE FROM person WHERE id = 1");
  }

  @Test
  void insertOfMutualReferencesIsUndone() throws Exception {
    createPeople("");
    wrapped.assertUndone("person", "INSERT INTO person VALUES (7, 7, 1)");
    if (!engine.isMysqlFamily()) {
      wrapped.assertUndone("person", "INSERT INTO person VALUES (7, 8, 1), (8, 7, 1)");
      wrapped.assertUndone("person", "DELETE FROM person");
    }
  }

  @Test
  void cycleAcrossTablesIsUndone() throws Exception {
    createPeople("ON DELETE CASCADE");
    database.execute(
        "ALTER TABLE team ADD leader_id INT"
            + chooseSql(
                " REFERENCES person (id) ON DELETE CASCADE",
                ", ADD FOREIGN KEY (leader_id) REFERENCES person (id) ON DELETE CASCADE"),
        "UPDATE team SET leader_id = 3");
    wrapped.assertUndone(
        List.of("person", "team"),
        connection -> Queries.executeSql(connection, "DELETE FROM team"));
  }

  @Test
  void cycleWhoseParentWasDeletedOutsideWrapperIsConflict() throws Exception {
    createPeople("ON DELETE CASCADE");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "DELETE FROM person WHERE id = 1");
    database.execute("DELETE FROM team");
    transaction.rollback();

    assertThat(wrapped.waitForConflict()).containsIgnoringCase("foreign key");
    assertThat(database.dumpTable("person")).isEmpty();
  }

  private void createPeople(String partnerAction) throws SQLException {
    database.execute(
        "CREATE TABLE team (id INT PRIMARY KEY)",
        "CREATE TABLE person (id INT PRIMARY KEY, partner_id INT NOT NULL, team_id INT,"
            + " FOREIGN KEY (team_id) REFERENCES team (id) ON DELETE CASCADE,"
            + " FOREIGN KEY (partner_id) REFERENCES person (id) "
            + partnerAction
            + ")",
        "INSERT INTO team VALUES (1)",
        "INSERT INTO person VALUES (1, 1, 1), (2, 1, 1), (3, 2, 1)",
        "UPDATE person SET partner_id = 2 WHERE id = 1");
  }
}
