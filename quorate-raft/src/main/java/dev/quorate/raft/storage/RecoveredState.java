package dev.quorate.raft.storage;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;

/**
 * The durable state of one group at startup.
 *
 * <p>With a {@code recoveryReason} the state is whatever could be salvaged. {@code snapshot} and
 * {@code entries} are then still a log that this replica once had, possibly an empty one, but
 * {@code hardState} may be older or newer than that log.
 *
 * @param hardState the last saved hard state; empty if there is none
 * @param snapshot the latest snapshot, with verified checksums, or {@link SnapshotDescriptor#NONE}
 * @param entries consecutive entries starting at {@code snapshot.index() + 1}
 * @param recoveryReason present if the replica must catch up before it votes or answers
 */
public record RecoveredState(
    ByteString hardState,
    SnapshotDescriptor snapshot,
    List<LogEntry> entries,
    Optional<RecoveryReason> recoveryReason) {}
