package dev.quorate.testkit.participant.sql;

import dev.quorate.jdbc.QuorateSchema;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.DatabaseEntry;
import dev.quorate.testkit.history.RecordWriter;
import dev.quorate.testkit.workload.Table;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * One database of a workload, accessed without Quorate: its creation before the load and the export
 * of its content after the drain.
 *
 * <p>The audit trail comes from triggers, so it shows what the database executed and not what the
 * code under test reported.
 */
public final class SqlDatabase {
  private static final int ORDER_TABLE_INDEX = -1;
  private static final int FETCH_ROW_COUNT = 10_000;

  /** Rows are created in advance, and take about 16 bytes each in SQLite. */
  private static final long MAX_ROW_COUNT = 1_000_000_000;

  private final Catalog catalog;
  private final Catalog.Database database;
  private final String jdbcUrl;
  private final SqlSettings settings;
  private final SqlProduct product;
  private final boolean isExclusive;

  public SqlDatabase(Catalog catalog, int databaseIndex, String jdbcUrl, SqlSettings settings) {
    this(catalog, databaseIndex, jdbcUrl, settings, /* isExclusive= */ false);
  }

  /** {@code isExclusive} promises that no other process opens the database meanwhile. */
  SqlDatabase(
      Catalog catalog,
      int databaseIndex,
      String jdbcUrl,
      SqlSettings settings,
      boolean isExclusive) {
    this.isExclusive = isExclusive;
    this.catalog = catalog;
    this.jdbcUrl = jdbcUrl;
    this.settings = settings;
    database = catalog.getDatabase(databaseIndex);
    product = SqlProduct.forUrl(jdbcUrl);
  }

  public static String formatSqliteUrl(Path file) {
    return "jdbc:sqlite:" + file.toAbsolutePath().toUri();
  }

  /** Creates the tables with their initial rows. The database must be empty. */
  public void createTables() throws SQLException {
    List<String> statements =
        new ArrayList<>(QuorateSchema.getStatements(product.getDialectName()));
    for (Table table : catalog.listTables(database)) {
      if (table.rowCount() > MAX_ROW_COUNT) {
        throw new IllegalArgumentException(
            "Table %s has row_count %s; SQL participants allow %s, and memory participants any"
                .formatted(table.name(), table.rowCount(), MAX_ROW_COUNT));
      }
      String name = product.quoteTable(table);
      statements.add(
          "CREATE TABLE %s (id %s, amount BIGINT NOT NULL)"
              .formatted(name, product.getKeyColumnType()));
      long rowCount = Catalog.countInitialRows(table, database.indexInService());
      if (rowCount > 0) {
        statements.add(
            "INSERT INTO %s SELECT seq * %s + %s, %s FROM %s"
                .formatted(
                    name,
                    table.service().databaseCount(),
                    database.indexInService(),
                    table.initialValue(),
                    product.formatSeries(rowCount)));
      }
    }
    if (settings.participant().audited()) {
      statements.addAll(listAuditStatements());
    }
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  /** Writes the changed rows, the remaining undo records and the audit trail to the history. */
  public void exportContent(Path historyDirectory) throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement();
        RecordWriter<DatabaseEntry> writer =
            new RecordWriter<>(DatabaseEntry.FORMAT, historyDirectory, database.name().value())) {
      // PostgreSQL streams a result only inside a transaction.
      connection.setAutoCommit(false);
      statement.setFetchSize(FETCH_ROW_COUNT);
      for (Table table : catalog.listTables(database)) {
        exportChangedRows(statement, table, writer);
        exportDeletedRows(statement, table, writer);
      }
      for (QuorateSchema.UndoEntry entry : QuorateSchema.listUndoRecords(connection)) {
        if (!entry.isBarrier()) {
          writer.writeRecord(new DatabaseEntry.UndoRecord(entry.transactionId()));
        }
      }
      if (settings.participant().audited()) {
        exportAudit(statement, writer);
      }
      connection.rollback();
    }
  }

  /** Returns the application's statements for {@code table}, which run on any JDBC connection. */
  public TableStatements createStatements(Table table) {
    return new TableStatements(table, product, settings.participant());
  }

  Connection openConnection() throws SQLException {
    return product.openConnection(jdbcUrl, settings.sync(), isExclusive);
  }

  /** Returns whether its statements wait neither for a server, nor for a process, nor for fsync. */
  boolean isNonBlocking() {
    return product instanceof SqliteProduct
        && isExclusive
        && settings.sync() == DatabaseSync.NORMAL;
  }

  SqlProduct getProduct() {
    return product;
  }

  private List<String> listAuditStatements() {
    List<String> statements = new ArrayList<>();
    statements.add(
        """
        CREATE TABLE bench_audit (sequence_number %s, transaction_id BIGINT, branch_index INT, term BIGINT,
          time_us BIGINT, table_index INT, row_id BIGINT, before_value BIGINT, after_value BIGINT)"""
            .formatted(product.getSequenceColumnType()));
    for (String event : List.of("UPDATE", "DELETE")) {
      statements.addAll(
          formatAuditTrigger(
              "order" + event,
              event,
              "quorate_undo",
              ORDER_TABLE_INDEX + ", OLD.transaction_id, NULL, NULL"));
    }
    if (settings.participant().reservable() && !(product instanceof SqliteProduct)) {
      statements.addAll(
          formatAuditTrigger(
              "record",
              "INSERT",
              "quorate_undo",
              CombinedWrites.RECORD_TABLE_INDEX + ", NEW.transaction_id, NULL, NULL"));
    }
    for (Table table : catalog.listTables(database)) {
      Map.of(
              "INSERT", "NEW.id, NULL, NEW.amount",
              "UPDATE", "OLD.id, OLD.amount, NEW.amount",
              "DELETE", "OLD.id, OLD.amount, NULL")
          .forEach(
              (event, values) ->
                  statements.addAll(
                      formatAuditTrigger(
                          event + table.index(),
                          event,
                          product.quoteTable(table),
                          table.index() + ", " + values)));
    }
    return statements;
  }

  private List<String> formatAuditTrigger(
      String nameSuffix, String event, String quotedTable, String values) {
    String insert =
        """
        INSERT INTO bench_audit (transaction_id, branch_index, term, time_us, table_index, row_id,
          before_value, after_value) VALUES (%s, %s)"""
            .formatted(product.getAuditExpressions(), values);
    return product.formatTrigger("bench_audit_" + nameSuffix, event, quotedTable, insert);
  }

  private void exportChangedRows(
      Statement statement, Table table, RecordWriter<DatabaseEntry> writer) throws SQLException {
    String sql =
        "SELECT id, amount FROM %s WHERE amount <> %s OR NOT (%s)"
            .formatted(
                product.quoteTable(table), table.initialValue(), formatInitialRowPredicate(table));
    try (ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        writer.writeRecord(new DatabaseEntry.Row(table.index(), rows.getLong(1), rows.getLong(2)));
      }
    }
  }

  private void exportDeletedRows(
      Statement statement, Table table, RecordWriter<DatabaseEntry> writer) throws SQLException {
    String source = product.quoteTable(table) + " WHERE " + formatInitialRowPredicate(table);
    try (ResultSet count = statement.executeQuery("SELECT count(*) FROM " + source)) {
      if (count.next()
          && count.getLong(1) == Catalog.countInitialRows(table, database.indexInService())) {
        return;
      }
    }
    try (ResultSet rows = statement.executeQuery("SELECT id FROM " + source + " ORDER BY id")) {
      long presentRow = -1;
      for (long row = database.indexInService();
          row < table.rowCount();
          row += table.service().databaseCount()) {
        if (presentRow < row) {
          presentRow = rows.next() ? rows.getLong(1) : Long.MAX_VALUE;
        }
        if (presentRow != row) {
          writer.writeRecord(new DatabaseEntry.Row(table.index(), row, DatabaseEntry.ABSENT));
        }
      }
    }
  }

  private String formatInitialRowPredicate(Table table) {
    return "id >= 0 AND id < %s AND id %% %s = %s"
        .formatted(table.rowCount(), table.service().databaseCount(), database.indexInService());
  }

  private static void exportAudit(Statement statement, RecordWriter<DatabaseEntry> writer)
      throws SQLException {
    String sql =
        """
        SELECT table_index, row_id, term, transaction_id, branch_index, time_us, before_value, after_value
        FROM bench_audit ORDER BY sequence_number""";
    CombinedWrites combinedWrites = new CombinedWrites(statement);
    try (ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        int tableIndex = rows.getInt(1);
        long row = rows.getLong(2);
        if (tableIndex == CombinedWrites.RECORD_TABLE_INDEX
            || (tableIndex == ORDER_TABLE_INDEX
                && combinedWrites.isLeader(rows.getLong(4), rows.getInt(5)))) {
          continue;
        }
        writer.writeRecord(
            tableIndex == ORDER_TABLE_INDEX
                ? new DatabaseEntry.AuditedOrder(row, rows.getLong(3))
                : combinedWrites.attributeWrite(
                    new DatabaseEntry.AuditedWrite(
                        rows.getLong(4),
                        rows.getInt(5),
                        rows.getLong(6),
                        tableIndex,
                        row,
                        readValue(rows, 7),
                        readValue(rows, 8))));
      }
    }
  }

  private static long readValue(ResultSet rows, int columnIndex) throws SQLException {
    long value = rows.getLong(columnIndex);
    return rows.wasNull() ? DatabaseEntry.ABSENT : value;
  }
}
