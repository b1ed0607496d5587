package dev.quorate.jdbc.servers.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.KeyMatcher;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.SqlCall;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.PreparedStatement;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Features and settings that only PostgreSQL has. */
class PostgresqlTest {
  private WrappedDatabase wrapped;
  private ScratchDatabase database;

  @BeforeEach
  void createDatabase() throws Exception {
    wrapped = new WrappedDatabase(Engine.POSTGRESQL);
    database = wrapped.getDatabase();
    database.execute(
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int)",
        "INSERT INTO stock VALUES (1, 10)");
  }

  @AfterEach
  void dropDatabase() throws Exception {
    wrapped.close();
  }

  @Test
  void readDependsOnTheTablesThroughWhichItsRowsAreWritten() throws Exception {
    database.execute(
        "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id)",
        "CREATE TABLE old_event PARTITION OF event DEFAULT",
        "CREATE TABLE payment (id int PRIMARY KEY)",
        "CREATE TABLE refund (PRIMARY KEY (id)) INHERITS (payment)");
    try (KeyMatcher matcher = new KeyMatcher(database, List.of())) {
      SqlCall read = SqlCall.of("SELECT FROM old_event e, payment p WHERE e.id = 1 AND p.id = 1");
      assertThat(matcher.observeCall(read, List.of(), false).keys().getKeys())
          .contains(
              matcher.findTable("event").getMarkFormat().getTableKey(),
              matcher.findTable("refund").getMarkFormat().getTableKey());
    }
  }

  @Test
  void branchCommitsSynchronouslyWhateverTheSessionSets() throws Exception {
    database.execute(
        "CREATE TABLE sale (id int PRIMARY KEY)",
        "CREATE TABLE commit_setting (setting text)",
        "CREATE FUNCTION record_setting() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO"
            + " commit_setting VALUES (current_setting('synchronous_commit')); RETURN NULL; END $$",
        "CREATE CONSTRAINT TRIGGER at_commit AFTER INSERT ON quorate_undo INITIALLY DEFERRED"
            + " FOR EACH ROW EXECUTE FUNCTION record_setting()");
    wrapped.assertUndone(
        List.of("sale"),
        connection -> {
          connection.setAutoCommit(false);
          Queries.executeSql(connection, "SET LOCAL synchronous_commit = off");
          Queries.executeSql(connection, "INSERT INTO sale VALUES (1)");
          connection.commit();
        });
    assertThat(database.queryRows("SELECT setting FROM commit_setting")).containsOnly("on");
  }

  @Test
  void textSearchTriggerAndDefaultThatOnlyReadsNeedNoDeclaration() throws Exception {
    database.execute(
        "CREATE FUNCTION get_title() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'new'; END $$",
        "CREATE TABLE film (id int PRIMARY KEY, title text DEFAULT get_title(), words tsvector)",
        "CREATE TRIGGER index_title BEFORE INSERT OR UPDATE ON film FOR EACH ROW"
            + " EXECUTE FUNCTION tsvector_update_trigger('words', 'pg_catalog.english', 'title')",
        "INSERT INTO film VALUES (1, 'old')");
    wrapped.assertUndone("film", "INSERT INTO film VALUES (2)", "UPDATE film SET title = 'other'");
  }

  @Test
  void partitionedTableIsWrittenThroughItsParent() throws Exception {
    database.execute(
        "CREATE TABLE event (day int, id int, note text, PRIMARY KEY (day, id)) PARTITION BY LIST (day)",
        "CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1)",
        "CREATE TABLE event_2 PARTITION OF event FOR VALUES IN (2)",
        "INSERT INTO event VALUES (1, 1, 'a'), (2, 1, 'b')");
    wrapped.assertUndone(
        "event",
        "INSERT INTO event VALUES (2, 2, 'c')",
        "UPDATE event SET note = 'd'",
        "DELETE FROM event WHERE id = 1");
    wrapped.assertRefused("event", "DELETE FROM event_1", "partition");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE stock SET UNLOGGED                           | unlogged
          CREATE TABLE child () INHERITS (stock)                   | inherit
          CREATE RULE ignored AS ON UPDATE TO stock DO ALSO NOTHING | rules
          ALTER TABLE stock ADD EXCLUDE (quantity WITH =)          | exclusion constraint
          """)
  void tableWhoseUndoCouldFailIsRefused(String definition, String reason) throws Exception {
    database.execute(definition);
    wrapped.assertRefused("stock", "UPDATE stock SET quantity = 0", reason);
  }

  @Test
  void newTriggerIsNoticedUnderContinuousTraffic() throws Exception {
    String update = "UPDATE stock SET quantity = quantity + 1 WHERE id = 1";
    wrapped.assertUndone("stock", update);
    database.execute(
        "CREATE TRIGGER suppress BEFORE UPDATE ON stock FOR EACH ROW"
            + " EXECUTE FUNCTION suppress_redundant_updates_trigger()");
    WrappedDatabase.createWait()
        .until(
            () -> catchThrowable(() -> wrapped.assertUndone("stock", update)),
            failure -> failure != null && failure.getMessage().contains("suppress"));
  }

  @Test
  void nullsNotDistinctLocksNull() throws Exception {
    database.execute(
        "UPDATE stock SET quantity = NULL",
        "ALTER TABLE stock ADD UNIQUE NULLS NOT DISTINCT (quantity)");
    wrapped.assertWaits("DELETE FROM stock", "INSERT INTO stock VALUES (2, NULL)");
  }

  @Test
  void dollarQuotesCastsAndJsonOperators() throws Exception {
    database.execute(
        "CREATE TABLE item (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), tags jsonb, ids int[])",
        "CREATE UNIQUE INDEX ON item ((tags ->> 'code')) WHERE tags ? 'code'",
        "INSERT INTO item (tags, ids) VALUES ('{\"code\": \"a\"}', '{1}')");
    wrapped.assertUndone(
        List.of("item"),
        connection -> {
          Queries.executeSql(connection, "INSERT INTO item DEFAULT VALUES");
          try (PreparedStatement update =
              connection.prepareStatement(
                  "UPDATE item SET ids[2] = ?, tags = tags || $a${\"it's\": \"; ?\"}$a$::jsonb"
                      + " WHERE tags ?? 'code' AND 1 = ANY (?) /* a /* nested */ ? */")) {
            update.setInt(1, 2);
            update.setArray(2, connection.createArrayOf("int4", new Integer[] {1}));
            assertThat(update.executeUpdate()).isEqualTo(1);
          }
        });
  }

  @Test
  void queueConsumerSkipsLockedRows() throws Exception {
    wrapped.assertUndone(
        "stock",
        "UPDATE stock SET quantity = 0 WHERE id IN"
            + " (SELECT id FROM stock ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING *");
  }

  @Test
  void asynchronousCommitFailsDurabilityCheck() {
    assertThatThrownBy(
            () ->
                WrappedDatabase.createWithUrlOptions(
                    Engine.POSTGRESQL, "&options=-c%20synchronous_commit=off"))
        .hasMessageContaining("synchronous_commit is off");
  }
}
