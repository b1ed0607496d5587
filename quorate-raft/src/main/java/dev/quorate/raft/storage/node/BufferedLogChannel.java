package dev.quorate.raft.storage.node;

import dev.quorate.raft.storage.GroupStorage;
import dev.quorate.raft.storage.LogChannel;
import dev.quorate.raft.storage.log.LogRecord;
import dev.quorate.raft.storage.log.LogWriter;
import dev.quorate.raft.storage.log.RecordBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;

/** Collects the records and callbacks of one event-loop turn and submits them as a unit. */
final class BufferedLogChannel implements LogChannel {
  private static final int MAX_POOLED_TURNS = 16;

  private final OpenStorage storage;
  private final Executor loop;
  private final Map<Integer, LoggedGroupStorage> groups = new TreeMap<>();
  private final Deque<Turn> pooledTurns = new ArrayDeque<>();
  private Turn currentTurn = new Turn();
  private IntConsumer callbackListener = _ -> {};

  BufferedLogChannel(OpenStorage storage, Executor loop) {
    this.storage = storage;
    this.loop = loop;
  }

  @Override
  public GroupStorage openGroup(int groupId) {
    LoggedGroupStorage group = LoggedGroupStorage.openGroup(groupId, storage, this);
    groups.put(groupId, group);
    return group;
  }

  @Override
  public void setCallbackListener(IntConsumer listener) {
    callbackListener = listener;
  }

  @Override
  public void flush() {
    if (storage.retention().isLogFull()) {
      // A full log seals no more segments, so the log writer would not repeat its requests.
      List.copyOf(groups.values()).forEach(LoggedGroupStorage::requestSnapshotIfNeeded);
      if (storage.writer().isSealOverdue()) {
        runWhenDurable(() -> {}); // Only a batch can seal, and only a sealed segment is released.
      }
    }
    if (currentTurn.records.getSizeBytes() > 0 || !currentTurn.callbacks.isEmpty()) {
      Turn turn = currentTurn;
      currentTurn = pooledTurns.isEmpty() ? new Turn() : pooledTurns.pop();
      storage.writer().submitRecords(turn);
    }
  }

  @Override
  public boolean isOverloaded() {
    return storage.writer().isOverloaded();
  }

  int getBufferedBytes() {
    return currentTurn.records.getSizeBytes();
  }

  void addRecord(LogRecord record) {
    currentTurn.records.addRecord(record);
  }

  void runWhenDurable(Runnable callback) {
    currentTurn.callbacks.add(callback);
  }

  /** Runs {@code task} on the loop; callable from any thread. */
  void runOnLoop(Runnable task) {
    loop.execute(task);
  }

  void reportCallback(int groupId) {
    callbackListener.accept(groupId);
  }

  void removeGroup(int groupId) {
    groups.remove(groupId);
  }

  /** The loop owns a turn, except between its submission and {@link #reportDurable}. */
  private final class Turn implements LogWriter.Submission {
    private final RecordBuffer records = new RecordBuffer();
    private final List<Runnable> callbacks = new ArrayList<>();

    @Override
    public RecordBuffer getRecords() {
      return records;
    }

    @Override
    public void reportDurable() {
      loop.execute(this::runCallbacks);
    }

    private void runCallbacks() {
      callbacks.forEach(Runnable::run);
      callbacks.clear();
      records.clearRecords();
      if (pooledTurns.size() < MAX_POOLED_TURNS) {
        pooledTurns.push(this);
      }
    }
  }
}
