package dev.quorate.jdbc.servers.migrations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.internal.migration.MigrationCheck;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Which statements wait for writers. The wrapper and {@code quorate check} share the answer. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class DdlClassificationTest extends EngineTest {
  @BeforeEach
  void createTable() throws SQLException {
    createStock();
  }

  @Test
  void statementWaitsUnlessItIsRecognizedAsHarmless() throws SQLException {
    verifyScripts(
        """
        ALTER TABLE stock ADD COLUMN period VARCHAR(20)
        ALTER TABLE stock ADD serial DECIMAL(10, 2) NOT NULL DEFAULT -1
        ALTER TABLE stock ADD ratio DOUBLE PRECISION NULL
        CREATE INDEX by_depot ON stock (depot DESC, quantity)
        CREATE VIEW depots AS SELECT depot FROM stock
        CREATE TABLE note (id INT PRIMARY KEY); INSERT INTO note VALUES (1)
        """,
        """
        ALTER TABLE stock ADD note INT NOT NULL DEFAULT NULL
        ALTER TABLE stock ADD note INT FUTURE_CLAUSE
        CREATE INDEX by_ratio ON stock ((100 / quantity))
        DROP FUTURE_OBJECT stock_extension
        FUTURE_VERB stock
        \uFEFFALTER TABLE stock DROP COLUMN depot
        UPDATE ${schema}.stock SET depot = 1
        UPDATE missing_table SET depot = 1
        \\i backfill.sql
        """);
  }

  @Test
  void mysqlStatementWaitsIfALaterClauseIsNotAdditive() throws SQLException {
    assumeTrue(engine.isMysqlFamily());
    database.execute(
        "CREATE PROCEDURE halve(INOUT amount INT) SET amount = amount / 2",
        "CREATE TRIGGER on_update BEFORE UPDATE ON stock FOR EACH ROW CALL halve(NEW.depot)");

    verifyScripts(
        """
        ALTER TABLE stock ADD (note VARCHAR(9) CHARACTER SET ascii COMMENT 'x', weight INT UNSIGNED), ALGORITHM = INSTANT
        ALTER TABLE stock ADD INDEX by_depot (depot), COMMENT = 'x'
        DROP PROCEDURE IF EXISTS other_procedure
        """,
        """
        ALTER TABLE stock ADD note TEXT PARTITION BY HASH (id)
        ALTER TABLE stock ADD note TEXT AFTER id
        ALTER TABLE stock AUTO_INCREMENT = 5 ENGINE = MyISAM
        ALTER TABLE stock ADD INDEX ((quantity + 1))
        DROP PROCEDURE halve
        """);
  }

  @Test
  void postgresqlStatementWaitsIfAnUndoDependsOnItsObject() throws SQLException {
    assumeTrue(engine == Engine.POSTGRESQL);
    database.execute(
        "CREATE DOMAIN required_text AS TEXT NOT NULL",
        "CREATE FUNCTION unused() RETURNS INT RETURN 1",
        "CREATE FUNCTION halve(amount INT) RETURNS INT RETURN amount / 2",
        "CREATE FUNCTION on_write() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.depot := halve(NEW.id); RETURN NEW; END $$",
        "CREATE TRIGGER on_write BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION on_write()",
        "CREATE TABLE event (id INT PRIMARY KEY) PARTITION BY RANGE (id)",
        "CREATE SCHEMA IF NOT EXISTS sys",
        "CREATE TABLE sys.%s (id INT PRIMARY KEY)".formatted(database.getName()));

    verifyScripts(
        """
        ALTER TABLE stock ADD sold_at TIMESTAMP(3) WITH TIME ZONE DEFAULT now(), ADD tags TEXT[] DEFAULT '{}'::text[]
        CREATE INDEX ON stock USING btree (depot) WHERE quantity IS NOT NULL AND depot IN (1, 2)
        CREATE OR REPLACE FUNCTION unused() RETURNS INT RETURN 2
        CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (0) TO (10)
        CREATE EXTENSION IF NOT EXISTS hstore
        \\set ON_ERROR_STOP on
        """,
        """
        CREATE OR REPLACE FUNCTION on_write() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN OLD; END $$
        CREATE OR REPLACE FUNCTION halve(amount INT) RETURNS INT RETURN 0
        ALTER TABLE stock ADD code required_text
        CREATE TABLE event_1 PARTITION OF event (CHECK (id < 3)) FOR VALUES FROM (0) TO (10)
        CREATE RULE keep AS ON DELETE TO stock DO INSTEAD NOTHING
        CREATE PUBLICATION changes FOR TABLE stock
        DROP EXTENSION hstore CASCADE
        DROP OWNED BY someone
        UPDATE :schema.stock SET depot = 1
        ALTER TABLE sys.%1$s DROP id
        SET search_path = sys; DROP TABLE %1$s
        """
            .formatted(database.getName()));
  }

  @Test
  void plainIndexWaitsForTheUndoOfALargeValue() throws SQLException {
    assumeTrue(engine == Engine.POSTGRESQL, "Only PostgreSQL limits a value of a plain index");
    database.execute(
        "CREATE TABLE product (id INT PRIMARY KEY, name TEXT, detail TEXT)",
        "INSERT INTO product VALUES (1, 'lamp', repeat('x', 3000))");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "DELETE FROM product WHERE id = 1");

    assertThat(isOnline("CREATE INDEX ON product (name)")).isTrue();
    assertThat(isOnline("CREATE INDEX ON product (detail)")).isFalse();

    wrapped.rollBack(transaction);
    assertThat(isOnline("CREATE INDEX ON product (detail)")).isTrue();
  }

  /** Each line of the arguments is a script. */
  private void verifyScripts(String onlineScripts, String blockingScripts) throws SQLException {
    List<String> actualOnlineScripts = new ArrayList<>();
    for (String script : (onlineScripts + blockingScripts).lines().toList()) {
      if (isOnline(script)) {
        actualOnlineScripts.add(script);
      }
    }
    assertThat(actualOnlineScripts).containsExactlyElementsOf(onlineScripts.lines().toList());
  }

  private boolean isOnline(String script) throws SQLException {
    return MigrationCheck.checkScript(database.createDataSource(""), script).stream()
        .allMatch(MigrationCheck.Finding::isOnline);
  }
}
