package dev.quorate.jdbc.servers.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.core.Resolution;
import dev.quorate.jdbc.internal.phasetwo.RecordRepair;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The {@code recover} commands use a connection without the settings of the service. */
final class OperatorRepairTest {
  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listMysqlFamily")
  void rollbackUsesTheTimeZoneOfTheBranch(Engine engine) throws Exception {
    ScratchDatabase database = new ScratchDatabase(engine);
    String zoneSql = "SET time_zone = '-08:00'";
    database.execute(
        zoneSql,
        "CREATE TABLE sale (id INT PRIMARY KEY, sold_at TIMESTAMP NULL, day DATE AS (DATE(sold_at)) STORED)",
        "INSERT INTO sale (id, sold_at) VALUES (1, '2026-12-31 20:00:00')");
    try (WrappedDatabase wrapped =
            new WrappedDatabase(
                database, pool -> pool.setConnectionInitSql(zoneSql), DataSourceOptions.builder());
        RecordRepair repair = new RecordRepair(database.createDataSource(""), database.getName())) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.execute(transaction, "DELETE FROM sale");

      repair.resolveRecords(transaction.getId(), Resolution.ROLLBACK);

      assertThat(database.queryRows("SELECT day FROM sale")).containsExactly("2026-12-31");
    }
  }

  @Test
  void rollbackOutlastsTheNetworkTimeoutOfPhaseTwo() throws Exception {
    ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL);
    database.execute(
        "CREATE TABLE item (id INT PRIMARY KEY)",
        "CREATE FUNCTION delay_delete() RETURNS TRIGGER LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(5.5); RETURN OLD; END'",
        "CREATE TRIGGER delay BEFORE DELETE ON item FOR EACH ROW EXECUTE FUNCTION delay_delete()");
    try (WrappedDatabase wrapped =
            new WrappedDatabase(
                database, pool -> {}, DataSourceOptions.builder().declareTriggersSafe("item"));
        RecordRepair repair = new RecordRepair(database.createDataSource(""), database.getName())) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.execute(transaction, "INSERT INTO item VALUES (1)");

      repair.resolveRecords(transaction.getId(), Resolution.ROLLBACK);

      assertThat(database.dumpTable("item")).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"+ 100, 20", "- 30, 190"})
  void rollbackOfAnOrphanedAdditionKeepsTheBounds(String addition, int laterQuantity)
      throws Exception {
    ScratchDatabase database = new ScratchDatabase(Engine.SQLITE);
    database.execute(
        "CREATE TABLE item (id INTEGER PRIMARY KEY, quantity INT)",
        "INSERT INTO item VALUES (1, 50)");
    try (WrappedDatabase wrapped =
            new WrappedDatabase(
                database,
                pool -> {},
                DataSourceOptions.builder().addReservableColumn("item", "quantity", 0));
        RecordRepair repair = new RecordRepair(database.createDataSource(""), database.getName())) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.execute(
          transaction, "UPDATE item SET quantity = quantity " + addition + " WHERE id = 1");
      database.execute("UPDATE item SET quantity = " + laterQuantity);
      repair.setDeclarations("reservable item quantity 0 upper-bound 200");

      assertThat(repair.describeConflicts(transaction.getId()))
          .anyMatch(line -> line.contains("beyond its declared bound"));
      for (Resolution resolution : List.of(Resolution.ROLLBACK, Resolution.RESTORE)) {
        assertThatThrownBy(() -> repair.resolveRecords(transaction.getId(), resolution))
            .hasMessageContaining("beyond its declared bound");
      }
      assertThat(database.queryRows("SELECT quantity FROM item"))
          .containsExactly(String.valueOf(laterQuantity));
    }
  }

  @ParameterizedTest
  @CsvSource({"SQLITE", "POSTGRESQL", "MARIADB"})
  void rollbackOfAnOrphanedCreditCountsOtherCreditsAsUndone(Engine engine) throws Exception {
    ScratchDatabase database = new ScratchDatabase(engine);
    database.execute(
        "CREATE TABLE item (id INTEGER PRIMARY KEY, quantity INT)",
        "INSERT INTO item VALUES (1, 0), (2, 0)");
    try (WrappedDatabase wrapped =
            new WrappedDatabase(
                database,
                pool -> {},
                DataSourceOptions.builder().addReservableColumn("item", "quantity", 0));
        RecordRepair repair = new RecordRepair(database.createDataSource(""), database.getName())) {
      GlobalTransaction orphan = wrapped.beginTransaction();
      wrapped.execute(orphan, "UPDATE item SET quantity = quantity + 100 WHERE id = 1");
      database.execute("UPDATE item SET quantity = 20 WHERE id = 1");
      GlobalTransaction other = wrapped.beginTransaction();
      wrapped.execute(other, "UPDATE item SET quantity = quantity + 90 WHERE id = 1");
      wrapped.execute(
          wrapped.beginTransaction(), "UPDATE item SET quantity = quantity + 90 WHERE id = 2");
      repair.setDeclarations("reservable item quantity 0");

      assertThatThrownBy(() -> repair.resolveRecords(orphan.getId(), Resolution.ROLLBACK))
          .hasMessageContaining("if other transactions undo their additions of 90");

      repair.resolveRecords(other.getId(), Resolution.COMMIT);
      repair.resolveRecords(orphan.getId(), Resolution.ROLLBACK);
      assertThat(database.queryRows("SELECT quantity FROM item WHERE id = 1"))
          .containsExactly("10");
    }
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void boundHoldsIfTheOrphanAlsoUpdatedAnotherColumn(boolean isCreditFirst) throws Exception {
    ScratchDatabase database = new ScratchDatabase(Engine.SQLITE);
    database.execute(
        "CREATE TABLE item (id INTEGER PRIMARY KEY, quantity INT, note TEXT)",
        "INSERT INTO item VALUES (1, 0, 'old')");
    try (WrappedDatabase wrapped =
            new WrappedDatabase(
                database,
                pool -> {},
                DataSourceOptions.builder().addReservableColumn("item", "quantity", 0));
        RecordRepair repair = new RecordRepair(database.createDataSource(""), database.getName())) {
      GlobalTransaction orphan = wrapped.beginTransaction();
      List<String> assignments = List.of("quantity = quantity + 100", "note = 'new'");
      for (int index = 0; index < 2; index++) {
        wrapped.execute(
            orphan,
            "UPDATE item SET "
                + assignments.get(isCreditFirst ? index : 1 - index)
                + " WHERE id = 1");
      }
      database.execute("UPDATE item SET quantity = 20");
      repair.setDeclarations("reservable item quantity 0");

      assertThatThrownBy(() -> repair.resolveRecords(orphan.getId(), Resolution.ROLLBACK))
          .hasMessageContaining("beyond its declared bound");
      assertThat(database.queryRows("SELECT quantity FROM item")).containsExactly("20");
    }
  }

  @Test
  void conflictsNameTheDeletedRowOfADebit() throws Exception {
    ScratchDatabase database = new ScratchDatabase(Engine.SQLITE);
    database.execute(
        "CREATE TABLE item (id INTEGER PRIMARY KEY, quantity INT)",
        "INSERT INTO item VALUES (71, 10), (72, 10), (73, 10)");
    try (WrappedDatabase wrapped =
            new WrappedDatabase(
                database,
                pool -> {},
                DataSourceOptions.builder().addReservableColumn("item", "quantity", 0));
        RecordRepair repair = new RecordRepair(database.createDataSource(""), database.getName())) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      for (int id = 71; id <= 73; id++) {
        wrapped.execute(transaction, "UPDATE item SET quantity = quantity - 1 WHERE id = " + id);
      }
      wrapped.execute(transaction, "DELETE FROM item WHERE id = 73");
      database.execute("DELETE FROM item WHERE id = 72");

      assertThat(repair.describeConflicts(transaction.getId()))
          .singleElement()
          .asString()
          .contains("deleted", "72");
    }
  }
}
