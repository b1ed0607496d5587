package dev.quorate.raft.storage.log;

import dev.quorate.raft.storage.directory.CorruptDataException;
import dev.quorate.raft.storage.directory.NumberedFiles;
import dev.quorate.raft.storage.snapshot.StoredSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads the log without modifying it, and distinguishes a torn tail from damage.
 *
 * <p>A batch is written only after the previous one is durable. An invalid batch is therefore
 * damage if any valid header follows it, and an unacknowledged write otherwise.
 */
final class LogReplay {
  /** The last complete batch, as header and as stored bytes. */
  record Tail(BatchHeader header, ByteBuffer bytes) {}

  private final SegmentReader reader;
  private final NavigableMap<Integer, ReplayedGroup> groups = new TreeMap<>();
  private @Nullable Tail tail;
  private @Nullable String damage;
  private long expectedSegment;
  private int expectedOffset;

  private LogReplay(SegmentReader reader) {
    this.reader = reader;
  }

  static LogReplay replayLog(NumberedFiles files, long logId) throws IOException {
    LogReplay replay = new LogReplay(new SegmentReader(files, logId));
    replay.replaySegments(files.listNumbers());
    return replay;
  }

  NavigableMap<Integer, ReplayedGroup> getGroups() {
    return groups;
  }

  /** Returns null only if the log is damaged. */
  @Nullable Tail getTail() {
    return tail;
  }

  /** Returns a description of the first damage, or null if nothing durable is missing. */
  @Nullable String getDamage() {
    return damage;
  }

  private void replaySegments(NavigableSet<Long> numbers) throws IOException {
    tail = findTail(numbers);
    if (tail == null) {
      reportDamage("no segment contains a complete batch");
      return;
    }
    expectedSegment = tail.header().state().firstSegment();
    for (long number : numbers.tailSet(expectedSegment)) {
      replaySegment(reader.readSegment(number));
    }
    if (!numbers.contains(expectedSegment)) {
      reportDamage("segment " + expectedSegment + " is missing");
    }
    groups.forEach(this::discardDetachedEntries);
  }

  private @Nullable Tail findTail(NavigableSet<Long> numbers) throws IOException {
    for (long number : numbers.descendingSet()) {
      SegmentContent content = reader.readSegment(number);
      for (BatchHeader header : content.headers().reversed()) {
        if (content.isComplete(header)) {
          return new Tail(header, content.copyBatch(header));
        }
      }
    }
    return null;
  }

  private void replaySegment(SegmentContent content) {
    for (BatchHeader header : content.headers()) {
      if (header.segment().number() != expectedSegment || header.offset() != expectedOffset) {
        reportDamage(
            "the batch at offset %d of segment %d is invalid or missing"
                .formatted(expectedOffset, expectedSegment));
      }
      if (content.bytes().limit() < header.segment().sizeBytes()) {
        reportDamage("segment " + header.segment().number() + " is truncated");
      }
      if (content.isComplete(header)) {
        replayBatch(content.getBody(header));
        expectedSegment = header.segment().number() + (header.sealed() ? 1 : 0);
        expectedOffset = header.sealed() ? 0 : header.getEndOffset();
      }
    }
  }

  private void replayBatch(ByteBuffer body) {
    try {
      while (body.hasRemaining()) {
        replayRecord(RecordCodec.decodeRecord(body));
      }
    } catch (CorruptDataException exception) {
      reportDamage(exception.toString());
    }
  }

  /**
   * A lost batch may have replaced any suffix of a group's log, so entries from both sides of the
   * damage must not be joined, and earlier entries must not follow a later snapshot.
   */
  private void replayRecord(LogRecord record) {
    ReplayedGroup group = groups.computeIfAbsent(record.groupId(), _ -> new ReplayedGroup());
    switch (record) {
      case LogRecord.Append append -> {
        if (damage == null) {
          group.appendEntry(append.entry());
        }
      }
      case LogRecord.Compact(int _, StoredSnapshot snapshot) -> {
        if (damage == null || snapshot.equals(group.getSnapshot())) {
          group.compactLog(snapshot);
        } else {
          group.resetLog(snapshot);
        }
      }
      case LogRecord.Reset reset -> group.resetLog(reset.snapshot());
      case LogRecord.State state -> group.setState(state.hardState(), state.recoveryReason());
      case LogRecord.Drop drop -> groups.remove(drop.groupId());
    }
  }

  private void discardDetachedEntries(int groupId, ReplayedGroup group) {
    if (!group.isContiguous()) {
      reportDamage("entries of group " + groupId + " are missing after its snapshot");
      group.resetLog(group.getSnapshot());
    }
  }

  private void reportDamage(String description) {
    if (damage == null) {
      damage = description;
    }
  }
}
