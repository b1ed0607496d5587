package dev.quorate.testkit.participant.memory;

import dev.quorate.client.EscrowAmount;
import dev.quorate.client.LockRequest;
import dev.quorate.client.Mark;
import dev.quorate.jdbc.internal.catalog.CreditMarks;
import dev.quorate.protocol.LockKey;
import dev.quorate.testkit.participant.BranchCall;
import dev.quorate.testkit.participant.ParticipantSettings;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * The keys and marks that the JDBC wrapper requests for a table whose only index is its primary
 * key. The wrapper may divide them among several requests.
 */
public final class TableLocks {
  /** Any value serves, because all instances have the same indexes. */
  private static final long INDEX_LIST_HASH = 1;

  /** The wrapper counts amounts in units of four decimal places. */
  static final long UNITS_PER_VALUE = 10_000;

  private final String tableName;
  private final String debitNamespace;
  private final ParticipantSettings settings;
  private final List<Mark> writeMarks;
  private final List<Mark> debitMarks;
  private final List<Mark> creditMarks;

  public TableLocks(String tableName, ParticipantSettings settings) {
    this.tableName = tableName;
    this.settings = settings;
    debitNamespace = "debit of " + tableName;
    writeMarks = List.of(Mark.ofTable(LockKey.inNamespace(tableName).build(), INDEX_LIST_HASH));
    LockKey reservation = LockKey.inNamespace("reservation in " + tableName).build();
    List<Mark> reservationMarks =
        List.of(Mark.ofCounter(reservation), Mark.ofTable(reservation, INDEX_LIST_HASH));
    Mark reservableColumnsMark =
        Mark.ofTable(
            LockKey.inNamespace("reservable columns of " + tableName).build(), INDEX_LIST_HASH);
    debitMarks =
        Stream.concat(reservationMarks.stream(), Stream.of(reservableColumnsMark)).toList();
    creditMarks =
        Stream.concat(
                debitMarks.stream(), reservationMarks.stream().map(CreditMarks::convertDebitMark))
            .toList();
  }

  public LockRequest createRequest(BranchCall call) {
    LongList rows = call.write().rows();
    List<LockKey> keys = createKeys(tableName, rows);
    if (call.isProbe()) {
      return new LockRequest(keys, List.of(), List.of(), List.of());
    } else if (!settings.takesReservations(call.write())) {
      return new LockRequest(keys, List.of(), writeMarks, List.of());
    }
    long unitCount = call.write().operand() * UNITS_PER_VALUE;
    List<Mark> marks = new ArrayList<>(unitCount > 0 ? creditMarks : debitMarks);
    List<EscrowAmount> amounts = new ArrayList<>(rows.size());
    for (LockKey debitKey : createKeys(debitNamespace, rows)) {
      Mark mark = Mark.ofCounter(debitKey);
      marks.add(mark);
      if (unitCount > 0) {
        Mark creditMark = CreditMarks.convertDebitMark(mark);
        marks.add(creditMark);
        keys.add(CreditMarks.createPauseKey(creditMark.hash()));
      }
      amounts.add(
          new EscrowAmount(
              ThreadLocalRandom.current().nextLong(),
              mark.hash(),
              Math.max(0, -unitCount),
              Math.max(0, unitCount)));
    }
    return new LockRequest(List.of(), keys, marks, List.of(), OptionalLong.empty(), amounts);
  }

  private static List<LockKey> createKeys(String namespace, LongList rows) {
    List<LockKey> keys = new ArrayList<>(rows.size());
    for (int index = 0; index < rows.size(); index++) {
      keys.add(LockKey.inNamespace(namespace).addInteger(rows.getLong(index)).build());
    }
    return keys;
  }
}
