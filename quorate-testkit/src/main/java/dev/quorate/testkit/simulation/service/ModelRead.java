package dev.quorate.testkit.simulation.service;

import dev.quorate.client.Mark;
import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadSet;
import dev.quorate.client.ReadStatus;
import dev.quorate.protocol.LockKey;
import dev.quorate.testkit.simulation.invariant.Change;
import dev.quorate.testkit.simulation.invariant.History;
import dev.quorate.testkit.simulation.invariant.Observation;
import dev.quorate.testkit.simulation.invariant.Row;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A completed read of a model database, whose one table has an index on the row's index modulo 3.
 *
 * @param writerIds the unsettled transactions whose writes the snapshot had in {@code rows}
 */
record ModelRead(ReadSet readSet, List<Row> rows, List<Long> writerIds) {
  private static final LockKey TABLE = LockKey.inNamespace("table").build();
  private static final int INDEX_LIST_HASH = 1;
  private static final int EMPTY_INDEX_LIST_HASH = 2;

  private record Query(List<ReadKey> keys, List<Row> rows) {}

  /** Takes a position, later a snapshot, and still later passes the read to {@code callback}. */
  static void runRandomQuery(
      ServiceInstance.Session session, Scheduler scheduler, Consumer<ModelRead> callback) {
    Query query = drawQuery(session.database().listRows(), scheduler);
    ReadSet readSet = new ReadSet(session.resource().getReadPosition(), query.keys());
    session
        .process()
        .schedule(
            scheduler.drawDelayNanos(0.05, 5),
            () -> {
              ModelRead read =
                  new ModelRead(
                      readSet, query.rows(), session.database().listWriterIds(query.rows()));
              long delayNanos =
                  scheduler.drawDelayNanos(0.05, scheduler.drawChance(0.2) ? 3_000 : 20);
              session.process().schedule(delayNanos, () -> callback.accept(read));
            });
  }

  /** Returns the marks of {@code changes}, for a writer that may not know the index yet. */
  static List<Mark> listMarks(List<Change> changes, boolean isIndexKnown) {
    List<Mark> marks = new ArrayList<>();
    for (Change change : changes) {
      if (change.isExclusive()) {
        marks.add(Mark.ofTable(TABLE, isIndexKnown ? INDEX_LIST_HASH : EMPTY_INDEX_LIST_HASH));
        if (isIndexKnown) {
          marks.add(Mark.ofValue(createIndexKey(change.row())));
        }
      }
    }
    return marks;
  }

  /** {@code readerId} is 0 outside a global transaction. */
  void recordStatus(ReadStatus status, long readerId, History history) {
    if (status == ReadStatus.VALID) {
      List<Long> otherIds = writerIds.stream().filter(id -> id != readerId).toList();
      history.recordObservation(new Observation.ReadValidated(readerId, rows, otherIds));
    }
  }

  private static Query drawQuery(List<Row> rows, Scheduler scheduler) {
    Row row = scheduler.drawElement(rows);
    LockKey indexKey = createIndexKey(row);
    return switch (scheduler.getRandom().nextInt(8)) {
      case 0 -> new Query(List.of(ReadKey.EVERY_WRITER), rows);
      case 1 -> new Query(List.of(ReadKey.ofTable(TABLE)), rows);
      case 2, 3 ->
          new Query(
              List.of(ReadKey.ofValue(indexKey), ReadKey.ofOtherIndexLists(TABLE, INDEX_LIST_HASH)),
              rows.stream().filter(each -> createIndexKey(each).equals(indexKey)).toList());
      default -> new Query(List.of(ReadKey.ofLock(row.toLockKey())), List.of(row));
    };
  }

  private static LockKey createIndexKey(Row row) {
    return LockKey.inNamespace("index").addInteger(row.index() % 3).build();
  }
}
