package dev.quorate.jdbc.internal.catalog;

import dev.quorate.client.Mark;
import dev.quorate.client.ReadKey;
import dev.quorate.jdbc.internal.dialect.Comparison;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.dialect.ValidityCondition;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.protocol.LockKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Makes a read by key match the writers whose definition of its table gives other lock keys. A
 * table's identity is its name and its key. See journal/bugs/migrations/query-uses-former-key.md.
 */
public final class IdentityMarks {
  /** Exceeds {@link Catalog#MAX_AGE_NANOS} plus the waits of a query with an expired definition. */
  private static final long MARKING_PERIOD_NANOS = Duration.ofMinutes(2).toNanos();

  /** When one instance first loaded the current identity of each table. Thread-safe. */
  static final class History {
    private record Entry(List<Mark> marks, long firstLoadNanos) {}

    private final Map<TableName, Entry> entries = new ConcurrentHashMap<>();

    /** Precedes the first use of {@code table}. */
    void recordLoad(Table table) {
      IdentityMarks identity = table.getMarkFormat().getIdentityMarks();
      Entry entry =
          entries.merge(
              table.getName(),
              new Entry(identity.marks, identity.firstLoadNanos),
              (known, loaded) -> known.marks.equals(loaded.marks) ? known : loaded);
      identity.firstLoadNanos = entry.firstLoadNanos;
    }
  }

  private final List<Mark> marks;
  private final List<ReadKey> readKeys;

  /** Follows the DDL that gave the table this identity. */
  private volatile long firstLoadNanos = System.nanoTime();

  IdentityMarks(TableMetadata table, List<String> keyColumns) {
    List<String> parts = new ArrayList<>(List.of(table.name().toString()));
    for (String columnName : keyColumns) {
      Comparison comparison = table.readDefinition().comparisons().get(columnName);
      parts.add(columnName + " " + (comparison == null ? "" : comparison.domain()));
    }
    long identityHash = parts.toString().hashCode();
    List<LockKey> names = new ArrayList<>();
    names.add(LockKey.inNamespace("identity of " + table.name()).build());
    ValidityCondition validity = table.validityCondition();
    if (validity != null) {
      // A renamed table keeps its object id, whereas a view may take its name.
      names.add(LockKey.inNamespace("identity of object " + validity.getObjectId()).build());
    }
    marks = names.stream().map(name -> Mark.ofTable(name, identityHash)).toList();
    readKeys = names.stream().map(name -> ReadKey.ofOtherIndexLists(name, identityHash)).toList();
  }

  /** Adds nothing once no instance can have cached another identity. */
  void addMarks(LockSet locks) {
    if (System.nanoTime() - firstLoadNanos < MARKING_PERIOD_NANOS) {
      marks.forEach(locks::addMark);
    }
  }

  boolean containsMark(Mark mark) {
    return marks.contains(mark);
  }

  /** Returns keys that match no writer with the same identity. */
  public List<ReadKey> getReadKeys() {
    return readKeys;
  }
}
