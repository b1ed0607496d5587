package dev.quorate.testkit.participant.memory;

import dev.quorate.client.LockRequest;
import dev.quorate.client.Mark;
import dev.quorate.protocol.LockKey;
import dev.quorate.testkit.participant.BranchCall;
import dev.quorate.testkit.participant.ParticipantSettings;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;

/**
 * The keys and marks that the JDBC wrapper requests for a table whose only index is its primary
 * key. The wrapper may divide them among several requests.
 */
public final class TableLocks {
  /** Any value serves, because all instances have the same indexes. */
  private static final long INDEX_LIST_HASH = 1;

  private final String tableName;
  private final String debitNamespace;
  private final ParticipantSettings settings;
  private final List<Mark> writeMarks;
  private final List<Mark> debitMarks;

  public TableLocks(String tableName, ParticipantSettings settings) {
    this.tableName = tableName;
    this.settings = settings;
    debitNamespace = "debit of " + tableName;
    writeMarks = List.of(Mark.ofTable(LockKey.inNamespace(tableName).build(), INDEX_LIST_HASH));
    LockKey reservation = LockKey.inNamespace("reservation in " + tableName).build();
    debitMarks = List.of(Mark.ofCounter(reservation), Mark.ofTable(reservation, INDEX_LIST_HASH));
  }

  public LockRequest createRequest(BranchCall call) {
    LongList rows = call.write().rows();
    List<LockKey> keys = createKeys(tableName, rows);
    if (call.isProbe()) {
      return new LockRequest(keys, List.of(), List.of(), List.of());
    } else if (!settings.takesReservations(call.write())) {
      return new LockRequest(keys, List.of(), writeMarks, List.of());
    }
    List<Mark> marks = new ArrayList<>(debitMarks.size() + rows.size());
    marks.addAll(debitMarks);
    createKeys(debitNamespace, rows).forEach(key -> marks.add(Mark.ofCounter(key)));
    return new LockRequest(List.of(), keys, marks, List.of());
  }

  private static List<LockKey> createKeys(String namespace, LongList rows) {
    List<LockKey> keys = new ArrayList<>(rows.size());
    for (int index = 0; index < rows.size(); index++) {
      keys.add(LockKey.inNamespace(namespace).addInteger(rows.getLong(index)).build());
    }
    return keys;
  }
}
