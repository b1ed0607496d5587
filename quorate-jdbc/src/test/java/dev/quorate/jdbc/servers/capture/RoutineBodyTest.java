package dev.quorate.jdbc.servers.capture;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.ReadKey;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.KeyMatcher;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.SqlCall;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** The body of a routine, and not its declaration, decides what a call of it does. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
class RoutineBodyTest extends EngineTest {
  @BeforeEach
  void createTables() throws SQLException {
    createStock();
    database.execute(
        "CREATE TABLE rate (id INT PRIMARY KEY, factor INT)", "INSERT INTO rate VALUES (1, 2)");
  }

  @Test
  void functionThatOnlyReadsNeedsNoDeclaration() throws SQLException {
    createFunction("get_factor", "RETURN (SELECT factor FROM rate WHERE 'it''s' <> '');");
    createFunction("get_price", "RETURN 10 * get_factor();");
    wrapped.assertUndone(
        "stock", "SELECT get_price()", "UPDATE stock SET quantity = get_price() WHERE id = 1");
  }

  @Test
  void commentsAndErrorMessagesAreNoWrites() throws SQLException {
    createFunction(
        "get_factor",
        "/* No update. */ IF 1 = 0 THEN %s 'cannot create order'; END IF; RETURN 2;"
            .formatted(chooseSql("RAISE EXCEPTION", "SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT =")));
    wrapped.assertUndone("stock", "UPDATE stock SET quantity = get_factor() WHERE id = 1");
  }

  @Test
  void functionThatWritesIsRefusedWhateverItDeclares() throws SQLException {
    createFunction(
        "raise_factor",
        "IF 'it''s' <> '' THEN UPDATE rate SET factor = 3; END IF; RETURN length('it''s');");
    createFunction("get_price", "RETURN 10 * raise_factor();");
    database.execute("CREATE VIEW raised AS SELECT raise_factor() AS factor");
    createFunction("read_view", "RETURN (SELECT factor FROM raised);");
    for (String name : List.of("raise_factor", "get_price", "read_view")) {
      wrapped.assertRefused(
          "rate", "SELECT " + name + "()", "which may write and is not declared safe");
    }
  }

  @Test
  void callDependsOnTheTablesInTheBody() throws SQLException {
    createFunction("get_factor", "RETURN (SELECT length('it''s') FROM rate WHERE 'it''s' <> '');");
    createFunction("get_price", "RETURN 10 * get_factor();");
    createFunction("get_constant", "RETURN 1;");
    createFunction("raise_factor", "UPDATE rate SET factor = 3; RETURN 1;");
    try (KeyMatcher matcher = new KeyMatcher(database, List.of())) {
      ReadKey rate = matcher.findTable("rate").getMarkFormat().getTableKey();
      assertThat(
              matcher
                  .observeCall(SqlCall.of("SELECT get_price()"), List.of(), false)
                  .keys()
                  .getKeys())
          .containsExactly(rate);
      assertThat(matcher.planReads("SELECT get_price()").hasUncapturedWrites()).isFalse();
      assertThat(matcher.planReads("SELECT get_constant()").isEmpty()).isTrue();
      assertThat(matcher.computeUncapturedWriteKeys(SqlCall.of("SELECT raise_factor()")).getKeys())
          .containsExactly(rate);
    }
  }

  @Test
  void procedureIsRefusedOnlyIfItMayWrite() throws SQLException {
    String template =
        "CREATE PROCEDURE %s() "
            + chooseSql("LANGUAGE plpgsql AS $$ BEGIN %s END $$", "BEGIN %s END");
    database.execute(
        template.formatted(
            "read_factor", chooseSql("PERFORM", "DO") + " (SELECT factor FROM rate);"),
        template.formatted("raise_factor", "UPDATE rate SET factor = 3;"),
        template.formatted("call_writer", "CALL raise_factor" + chooseSql("();", ";")),
        template.formatted("end_transaction", "COMMIT;"));
    wrapped.assertUndone("stock", "CALL read_factor()", "DELETE FROM stock WHERE id = 1");
    for (String name : List.of("raise_factor", "call_writer", "end_transaction")) {
      wrapped.assertRefused("rate", "CALL " + name + chooseSql("()", ""), "which may write");
      wrapped.assertRefused("rate", "{call " + name + "()}", "which may write");
    }
  }

  @Test
  void effectOutsideTheTablesIsRefused() throws SQLException {
    createFunction(
        "signal_others",
        chooseSql("PERFORM pg_notify('sale', '');", "DO GET_LOCK('sale', 0);") + " RETURN 1;");
    wrapped.assertRefused("rate", "SELECT signal_others()", "which may write");
    if (engine == Engine.POSTGRESQL) {
      wrapped.assertRefused("rate", "SELECT pg_notify('sale', '')", "pg_notify");
    }
  }

  @Test
  void viewDependsOnTheFunctionThatItCallsInAnotherSchema() throws Exception {
    try (ScratchDatabase library = new ScratchDatabase(engine);
        KeyMatcher matcher = new KeyMatcher(database, List.of())) {
      library.execute(
          "CREATE FUNCTION get_factor() RETURNS INT %s RETURN (SELECT factor FROM %s.rate)"
              .formatted(chooseSql("", "READS SQL DATA"), database.getName()));
      createFunction("get_factor", "RETURN 1;");
      database.execute(
          "CREATE VIEW price AS SELECT " + library.getName() + ".get_factor() AS cents");
      assertThat(
              matcher
                  .observeCall(SqlCall.of("SELECT * FROM price"), List.of(), false)
                  .keys()
                  .getKeys())
          .contains(matcher.findTable("rate").getMarkFormat().getTableKey());
    }
  }

  private void createFunction(String name, String statements) throws SQLException {
    database.execute(
        ("CREATE FUNCTION %s() RETURNS INT "
                + chooseSql(
                    "LANGUAGE plpgsql AS $$ BEGIN %s END $$", "READS SQL DATA BEGIN %s END"))
            .formatted(name, statements));
  }
}
