package dev.quorate.checkout;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.Map;

/** The benchmark's own access to the database of one service. */
record Database(String jdbcUrl) {
  /** Runs the statements of a class path resource; each ends with a semicolon and a newline. */
  void executeScript(String resourceName) {
    try (InputStream script =
        requireNonNull(Database.class.getResourceAsStream("/" + resourceName))) {
      executeStatements(new String(script.readAllBytes(), UTF_8).split(";\n", 0));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void executeStatements(String... statements) {
    try (Connection connection = DriverManager.getConnection(jdbcUrl);
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns the second column of {@code query} by its first. */
  Map<String, Long> queryAmounts(String query) {
    try (Connection connection = DriverManager.getConnection(jdbcUrl);
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      Map<String, Long> amounts = new HashMap<>();
      while (rows.next()) {
        amounts.put(rows.getString(1), rows.getLong(2));
      }
      return amounts;
    } catch (SQLException e) {
      throw new IllegalStateException(query + " failed", e);
    }
  }
}
