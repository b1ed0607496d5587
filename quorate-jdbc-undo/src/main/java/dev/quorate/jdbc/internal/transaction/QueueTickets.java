package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.QuorateException;
import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadSet;
import dev.quorate.client.ReadStatus;
import dev.quorate.client.Resource;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.core.CoordinatorErrors;
import dev.quorate.protocol.LockKey;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The write locks that the tickets of this instance's {@link LocalWriterLocks} hold. A ticket's
 * transaction writes nothing, so a read may ignore it. Thread-safe.
 */
public final class QueueTickets {
  private final Map<LockKey, TransactionContext> ticketsByKey = new ConcurrentHashMap<>();

  void addKeys(TransactionContext ticket, Collection<LockKey> writeKeys) {
    writeKeys.forEach(key -> ticketsByKey.put(key, ticket));
  }

  void removeKeys(TransactionContext ticket, Collection<LockKey> writeKeys) {
    writeKeys.forEach(key -> ticketsByKey.remove(key, ticket));
  }

  /** Returns those of {@code keys} that a ticket holds, or has held until its timeout. */
  Map<TransactionContext, List<ReadKey>> groupKeysByTicket(Collection<ReadKey> keys) {
    if (ticketsByKey.isEmpty()) {
      return Map.of();
    }
    Map<TransactionContext, List<ReadKey>> keysByTicket = new HashMap<>();
    for (ReadKey key : keys) {
      TransactionContext ticket =
          key instanceof ReadKey.WriteLock lock ? ticketsByKey.get(lock.key()) : null;
      if (ticket != null) {
        keysByTicket.computeIfAbsent(ticket, absent -> new ArrayList<>()).add(key);
      }
    }
    return Map.copyOf(keysByTicket);
  }

  /**
   * Validates each ticket's part of {@code keys} as that ticket, without a wait.
   *
   * @return {@code keys} without the parts that are valid
   */
  List<ReadKey> removeValidKeys(Resource resource, RecordedRead read, List<ReadKey> keys)
      throws SQLException {
    Map<TransactionContext, List<ReadKey>> keysByTicket = groupKeysByTicket(keys);
    if (keysByTicket.isEmpty()) {
      return keys;
    }
    Set<ReadKey> remainingKeys = new LinkedHashSet<>(keys);
    try {
      keysByTicket.forEach(
          (ticket, part) -> {
            ReadSet reads = read.getSnapshot().createReadSet(part, read.getMaxGrantIndex());
            if (resource.checkReads(ticket, List.of(reads), Duration.ZERO).getReadStatus()
                == ReadStatus.VALID) {
              part.forEach(remainingKeys::remove);
            }
          });
    } catch (QuorateException refusal) {
      throw CoordinatorErrors.translateRefusal(refusal);
    }
    return List.copyOf(remainingKeys);
  }
}
