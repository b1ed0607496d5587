package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.undo.Change;
import dev.quorate.jdbc.internal.undo.Change.Layout;
import dev.quorate.jdbc.internal.undo.Change.RowChange;
import dev.quorate.jdbc.internal.undo.ChangeFormat;
import dev.quorate.jdbc.internal.undo.UndoEncoding;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Everything that keeps an undo from being applied without an operator. The summary goes to the
 * coordinator's log, so it names tables and columns and no values, not even keys.
 */
final class ConflictReport {
  private static final int DIGEST_BYTES = 16;

  /** The only words that are taken from a database's message, which may quote row values. */
  private static final Pattern VIOLATION =
      Pattern.compile(
          "(?i)foreign key|duplicate|unique|check constraint|null|out of range|too long");

  /** {@code current} has the columns of the change's layout, and is null for an absent row. */
  private record Entry(String reason, RowChange change, @Nullable Tuple current) {}

  private final List<Change> skippedCounters = new ArrayList<>(0);
  private final Set<String> problems = new LinkedHashSet<>();
  private final List<Entry> entries = new ArrayList<>();
  private final Set<TableName> unrestorableTables = new LinkedHashSet<>();

  /** Describes {@code failure} without row values. */
  static String describeFailure(Exception failure) {
    if (failure instanceof UndoConflictException
        || failure instanceof UndoEncoding.UnreadableRecordException) {
      return String.valueOf(failure.getMessage());
    }
    String cause = failure.getClass().getSimpleName();
    if (failure instanceof SQLException error) {
      Matcher violation = VIOLATION.matcher(Objects.toString(error.getMessage(), ""));
      cause =
          "SQLSTATE "
              + error.getSQLState()
              + ", error code "
              + error.getErrorCode()
              + (violation.find() ? " (" + violation.group().toLowerCase(Locale.ROOT) + ")" : "");
    }
    return "It failed with " + cause + "; the service's log has the message";
  }

  void addProblem(String description) {
    problems.add(description);
  }

  void addChangedRow(RowChange change, @Nullable Tuple current, List<String> columns) {
    String action = current == null ? "deleted" : change.after() == null ? "inserted" : "changed";
    entries.add(
        new Entry(
            change.layout().table()
                + " was "
                + action
                + " outside Quorate"
                + (columns.isEmpty() ? "" : " in " + columns),
            change,
            current));
  }

  /** Adds an inserted row without a key whose recorded values match rows that are not equal. */
  void addAmbiguousRow(RowChange change) {
    entries.add(
        new Entry(
            change.layout().table()
                + " has rows that differ only in added columns, so the inserted one is ambiguous",
            change,
            null));
  }

  /** Adds a row that a foreign-key action of the undo would delete or change. */
  void addReferencingRow(Table table, Tuple image, Table parent) {
    ColumnList columns = table.getStoredColumns();
    Tuple row = columns.selectValues(image);
    entries.add(
        new Entry(
            table
                + " was written outside Quorate and references a row of "
                + parent
                + " that the undo would delete",
            new RowChange(
                new Layout(table.getName(), columns.getNames(), table.getKey().size()), row, row),
            row));
  }

  int getEntryCount() {
    return entries.size();
  }

  /**
   * Follows the entries of one {@code statement}, from {@code firstEntryIndex} on. An update of a
   * key, or of a table without one, is a delete and an insert. If the inserted row is missing,
   * reverting the delete would revive or duplicate the row.
   */
  void findUnrestorableRows(List<Change> statement, int firstEntryIndex) {
    Set<TableName> tables = new HashSet<>();
    for (Entry entry : entries.subList(firstEntryIndex, entries.size())) {
      if (entry.current == null && entry.change.before() == null) {
        tables.add(entry.change.layout().table());
      }
    }
    for (Change change : statement) {
      if (change instanceof RowChange row
          && row.after() == null
          && tables.contains(row.layout().table())) {
        unrestorableTables.add(row.layout().table());
      }
    }
  }

  Set<TableName> getUnrestorableTables() {
    return unrestorableTables;
  }

  boolean isEmpty() {
    return problems.isEmpty() && entries.isEmpty();
  }

  /** Returns a hash of the conflicting rows as they are now, or null if there are none. */
  @Nullable String computeDigest() {
    List<byte[]> rows = new ArrayList<>();
    for (Entry entry : entries) {
      // An absent row counts too, since a restore may insert it.
      Change row =
          entry.current == null
              ? entry.change
              : new RowChange(entry.change.layout(), null, entry.current);
      rows.add(UndoEncoding.encodeRecord(new UndoRecord(List.of(List.of(row)))));
    }
    rows.sort(Arrays::compare);
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      rows.forEach(digest::update);
      return rows.isEmpty() ? null : HexFormat.of().formatHex(digest.digest(), 0, DIGEST_BYTES);
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  String formatSummary() {
    Map<String, Set<Tuple>> keys = new LinkedHashMap<>();
    entries.forEach(
        entry ->
            keys.computeIfAbsent(entry.reason, absent -> new HashSet<>())
                .add(entry.change.getKey()));
    List<String> sentences = new ArrayList<>(problems);
    keys.forEach(
        (reason, rows) ->
            sentences.add(
                (rows.size() == 1 ? "1 row of " : "Each of " + rows.size() + " rows of ")
                    + reason));
    return String.join(". ", sentences);
  }

  /** Describes each problem and each row, with its values. */
  List<String> formatDetails() {
    List<String> details = new ArrayList<>(problems);
    for (Entry entry : entries) {
      RowChange change = entry.change;
      details.add(
          "Row "
              + ChangeFormat.formatImage(change.layout(), change.getKey())
              + " of "
              + entry.reason
              + (Objects.equals(change.before(), change.after())
                  ? ""
                  : ChangeFormat.formatImages(change))
              + "\n  current: "
              + ChangeFormat.formatImage(change.layout(), entry.current));
    }
    return details;
  }

  /** Notes a debit whose row is missing. A restore skips it, so it is no entry of the report. */
  void addSkippedCounter(Change change) {
    skippedCounters.add(change);
  }

  List<String> formatSkippedCounters() {
    return skippedCounters.stream()
        .map(change -> "The row of this change was deleted: " + ChangeFormat.formatChange(change))
        .toList();
  }
}
