package dev.quorate.jdbc.servers.migrations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateSchema;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A check that accepts a row at the local commit must also accept it at the undo. */
@EnumSource(names = "POSTGRESQL")
final class MutableCheckTest extends EngineTest {
  private static final String REMEDY = "declareCheckSafe";

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions()
        .addReservableColumn("item", "quantity", 0)
        .declareCheckSafe("Trusted");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "is_allowed(id)",
        "role IS DISTINCT FROM current_setting('shop.banned_role', true)",
        "role <> CURRENT_USER",
        "created_at::date <> CURRENT_DATE",
        "NOT tstzrange('2090-01-01', '2091-01-01') @> now()",
        "abs(extract(epoch FROM now() - created_at)) > 5",
        "now()::time < '24:00'",
        "extract(hour FROM now()) <> id + 30",
        "LOCALTIME <> '24:00'"
      })
  void mutableCheckPermitsOnlyInsertsUnlessItIsDeclaredSafe(String check) throws SQLException {
    createTable("CONSTRAINT varying CHECK (" + check + ")");

    wrapped.assertRefused("item", "DELETE FROM item", REMEDY);
    wrapped.assertRefused("item", "UPDATE item SET role = 'ADMIN'", "its check varying");
    wrapped.assertRefused("item", "UPDATE item SET quantity = quantity - 1 WHERE id = 1", REMEDY);
    wrapped.assertRefused("item", "DELETE FROM depot", REMEDY);
    wrapped.assertUndone("item", "INSERT INTO item (id, role) VALUES (2, 'USER')");
    assertThat(QuorateSchema.findProblems(database.getConnection(), createOptions().build()))
        .anyMatch(problem -> problem.reason().contains(REMEDY));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CONSTRAINT trusted CHECK (is_allowed(id))",
        "CHECK (role IN ('USER', 'ADMIN', 'now()')), CHECK (id BETWEEN 0 AND 2)",
        "CHECK (role ~* '^[a-z]+$' AND length(concat(role, id) || id) > 0)",
        "CHECK (created_at <= now() + interval '1 minute' AND created_at::date <= CURRENT_DATE)",
        "CHECK (CAST(created_at AS date) < '2999-01-01'), CHECK (created_at >= date '2000-01-01')",
        "CHECK (created_at + interval '90 days' > created_at + interval '15 minutes')",
        "CHECK (date_trunc('month', created_at) <= created_at AND extract(year FROM created_at) > 1999)",
        "CHECK (age(created_at) >= '1 year'), CHECK (date_part('year', age(created_at::date)) >= 1)",
        "CHECK (role IN ('USER', 'ADMIN') AND id % 1 = 0 AND (id = 2 OR created_at <= now()))",
        "CHECK (now() AT TIME ZONE 'UTC' IS NOT NULL AND created_at <= now()::timestamp(0))",
        "CHECK (pg_column_size(to_jsonb(role)) < 99 AND format('%s', id) <> '' AND id::money > 0::money)",
        "CHECK (id <= extract(year FROM CURRENT_DATE))"
      })
  void ordinaryCheckIsAccepted(String constraints) throws SQLException {
    createTable(constraints);

    wrapped.assertUndone("item", "UPDATE item SET role = 'ADMIN'", "DELETE FROM item");
  }

  @Test
  void rowIsRefusedIfACheckRejectsItOnlyDuringAPeriod() throws SQLException {
    database.execute(
        "CREATE TABLE freeze_period (id INT PRIMARY KEY, starts_at TIMESTAMPTZ, ends_at TIMESTAMPTZ, CHECK (now() NOT BETWEEN starts_at AND ends_at))",
        "INSERT INTO freeze_period VALUES (1, now() + '1 hour', now() + '1 day'), (2, '2020-01-01', '2020-01-02')");

    wrapped.assertRefused("freeze_period", "DELETE FROM freeze_period WHERE id = 1", "CHECK");
    wrapped.assertUndone("freeze_period", "DELETE FROM freeze_period WHERE id = 2");
  }

  @Test
  void undoEvaluatesChecksInTheTimeZoneOfItsBranch() throws SQLException {
    database.execute(
        "SET TimeZone = 'Pacific/Marquesas'",
        "CREATE TABLE shift (id INT PRIMARY KEY, starts_at TIMESTAMPTZ CHECK (starts_at = date_trunc('day', starts_at)))",
        "INSERT INTO shift VALUES (1, '2020-01-01')");

    wrapped.assertRefused("shift", "DELETE FROM shift", "CHECK");
    wrapped.assertUndone(
        List.of("shift"),
        connection -> {
          connection.setAutoCommit(false);
          Queries.executeSql(connection, "SET LOCAL TimeZone = 'Pacific/Marquesas'");
          Queries.executeSql(connection, "DELETE FROM shift");
          connection.commit();
        });
  }

  @Test
  void clockInAPartitionIsRefused() throws SQLException {
    database.execute(
        "CREATE TABLE hold (id INT PRIMARY KEY, expires_at TIMESTAMPTZ) PARTITION BY LIST (id)",
        "CREATE TABLE leaf PARTITION OF hold (CHECK (expires_at > now())) DEFAULT",
        "INSERT INTO hold VALUES (1, now() + '1 hour')");

    wrapped.assertRefused("hold", "DELETE FROM hold", REMEDY);
  }

  @Test
  void newCheckIsNoticedAtOnce() throws SQLException {
    createTable("CHECK (id > 0)");
    wrapped.assertUndone("item", "DELETE FROM item");

    database.execute("ALTER TABLE item ADD CHECK (is_allowed(id))");

    wrapped.assertRefused("item", "DELETE FROM item", REMEDY);
  }

  private void createTable(String constraints) throws SQLException {
    database.execute(
        "CREATE TABLE ban (id INT PRIMARY KEY)",
        "CREATE TABLE depot (id INT PRIMARY KEY)",
        "CREATE FUNCTION is_allowed(n INT) RETURNS BOOLEAN STABLE RETURN n NOT IN (TABLE ban)",
        "CREATE TABLE item (id INT PRIMARY KEY, quantity INT, role VARCHAR(9), created_at TIMESTAMPTZ, depot_id INT REFERENCES depot ON DELETE CASCADE, "
            + constraints
            + ")",
        "INSERT INTO depot VALUES (1)",
        "INSERT INTO item VALUES (1, 10, 'USER', '2020-01-01', 1)");
  }
}
