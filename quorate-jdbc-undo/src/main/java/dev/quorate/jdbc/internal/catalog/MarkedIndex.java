package dev.quorate.jdbc.internal.catalog;

import dev.quorate.client.Mark;
import dev.quorate.client.ReadKey;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.protocol.LockKey;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * A set of columns by whose values readers find the undecided writers of a table: its key, a prefix
 * of one of its indexes, or a foreign key.
 */
public final class MarkedIndex {
  /** The expected selectivity, from the highest. */
  public enum Kind {
    /** The table's key. A row's write lock takes the place of its mark. */
    ROW_KEY,
    UNIQUE,
    FOREIGN_KEY,
    PREFIX
  }

  private final ColumnList columns;
  private final Kind kind;
  private final String namespace;
  private final String valueNamespace;
  private final List<Integer> positions;
  private final List<Integer> sortedPositions;
  private final String debitNamespace;

  MarkedIndex(TableName table, ColumnList columns, Kind kind) {
    this.columns = columns;
    this.kind = kind;
    valueNamespace = LockKeyFormat.formatValueNamespace(table, columns.getNames());
    positions = IntStream.range(0, columns.size()).boxed().toList();
    sortedPositions =
        positions.stream().sorted(Comparator.comparing(columns.getNames()::get)).toList();
    namespace = kind == Kind.ROW_KEY ? table.toString() : valueNamespace;
    debitNamespace = "debit of " + namespace;
  }

  public ColumnList getColumns() {
    return columns;
  }

  public Kind getKind() {
    return kind;
  }

  public boolean isUnique() {
    return kind == Kind.ROW_KEY || kind == Kind.UNIQUE;
  }

  /** Matches the writers of the rows that have or had the {@code keyValues}. */
  public ReadKey createReadKey(List<Object> keyValues) {
    LockKey key = createKey(namespace, positions, keyValues);
    return kind == Kind.ROW_KEY ? ReadKey.ofLock(key) : ReadKey.ofValue(key);
  }

  /**
   * Matches the writers that create or free {@code keyValues}, which a foreign key can reference.
   */
  public ReadKey createExistenceKey(List<Object> keyValues) {
    return ReadKey.ofLock(createKey(valueNamespace, sortedPositions, keyValues));
  }

  /** Like {@link #createReadKey}, for debits and credits under a reservation. */
  public ReadKey createDebitReadKey(List<Object> keyValues) {
    return ReadKey.ofCounter(createKey(debitNamespace, positions, keyValues));
  }

  /** Matches the reservations that also add to a column that is not reservable. */
  public ReadKey createAdditionReadKey(List<Object> keyValues) {
    return ReadKey.ofValue(createKey(namespace, positions, keyValues));
  }

  Mark createMark(List<Object> keyValues) {
    return Mark.ofValue(createKey(namespace, positions, keyValues));
  }

  Mark createDebitMark(List<Object> keyValues) {
    return Mark.ofCounter(createKey(debitNamespace, positions, keyValues));
  }

  private LockKey createKey(String keyNamespace, List<Integer> order, List<Object> keyValues) {
    LockKey.Builder key = LockKey.inNamespace(keyNamespace);
    for (int position : order) {
      ValueCodec codec = columns.getColumn(position).codec();
      Objects.requireNonNullElse(codec.getLockCodec(), codec)
          .addToLockKey(key, keyValues.get(position));
    }
    return key.build();
  }
}
