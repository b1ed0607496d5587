package dev.quorate.jdbc.capture;

import dev.quorate.jdbc.catalog.ImageFormat;
import dev.quorate.jdbc.catalog.Table;
import dev.quorate.jdbc.catalog.Tuple;
import dev.quorate.jdbc.dialect.Dialect;
import dev.quorate.jdbc.session.BufferedRows;
import dev.quorate.jdbc.session.Parameters;
import dev.quorate.jdbc.session.Session;
import dev.quorate.jdbc.session.SqlBuilder;
import dev.quorate.jdbc.sql.SqlFragment;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Sends a write, with one RETURNING clause for both the after images and the application. */
final class WriteExecutor {
  /** A write's result for the application, and the after images if they were asked for. */
  record Outcome(WriteResult result, List<Tuple> images) {}

  private WriteExecutor() {}

  /** Returns the list that the application expects back, by its own clause or its driver's. */
  static SqlFragment getReturningList(Dialect dialect, SqlFragment ownList, KeyRequest keyRequest) {
    if (!ownList.isEmpty()
        || !keyRequest.isRequested()
        || !dialect.returnsAllColumnsAsGeneratedKeys()) {
      return ownList;
    }
    List<String> names = keyRequest.columnNames();
    String list = names.stream().map(dialect::quoteIdentifier).collect(Collectors.joining(", "));
    return new SqlFragment(names.isEmpty() || names.contains("*") ? "*" : list, List.of());
  }

  /** Appends the RETURNING clause to {@code sql}, if one is needed, and executes it. */
  static Outcome executeWrite(
      Capture capture,
      SqlBuilder sql,
      Table table,
      boolean returnsImages,
      SqlFragment returningList,
      Parameters parameters)
      throws SQLException {
    Session session = capture.getSession();
    if (!returnsImages && returningList.isEmpty()) {
      long updateCount = session.executeUpdate(sql);
      // Without a counted row only a trigger can have written.
      if (updateCount > 0 || table.hasTriggers()) {
        capture.markWritten();
      }
      return new Outcome(new WriteResult(updateCount, null), List.of());
    }
    sql.appendText(" RETURNING ");
    if (returnsImages) {
      sql.appendText(table.getImageFormat().getSelection());
    }
    sql.appendFragment(
        returnsImages ? ", 0 AS " + ImageFormat.SEPARATOR_LABEL + ", " : "",
        returningList,
        parameters);
    return session.executeQuery(
        sql,
        rows -> {
          capture.markWritten();
          return readOutcome(rows, table.getImageFormat(), returnsImages, !returningList.isEmpty());
        });
  }

  private static Outcome readOutcome(
      ResultSet rows, ImageFormat format, boolean hasImages, boolean hasReturningList)
      throws SQLException {
    if (hasImages) {
      format.checkShape(rows, hasReturningList);
    }
    int firstIndex = hasImages ? format.getResultColumnCount() + 2 : 1;
    BufferedRows returned =
        hasReturningList ? BufferedRows.describeColumns(rows, firstIndex) : null;
    List<Tuple> images = new ArrayList<>();
    long rowCount = 0;
    for (; rows.next(); rowCount++) {
      if (hasImages) {
        images.add(format.readImage(rows));
      }
      if (returned != null) {
        returned.addCurrentRow(rows, firstIndex);
      }
    }
    return new Outcome(new WriteResult(rowCount, returned), images);
  }
}
