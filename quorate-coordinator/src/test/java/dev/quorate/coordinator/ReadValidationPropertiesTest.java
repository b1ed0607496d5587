package dev.quorate.coordinator;

import static dev.quorate.coordinator.TestInstance.createKeys;
import static dev.quorate.protocol.wire.ReadResult.READ_STALE;
import static dev.quorate.protocol.wire.ReadResult.READ_UNDECIDED;
import static dev.quorate.protocol.wire.ReadResult.READ_VALID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.TestClient.Call;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.MarkHashes;
import dev.quorate.protocol.wire.AcquireRequest;
import dev.quorate.protocol.wire.CheckLocksRequest;
import dev.quorate.protocol.wire.Read;
import dev.quorate.protocol.wire.ReadResult;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Compares each result, and the moment of its reply, with a model that lists all dependencies. */
class ReadValidationPropertiesTest {
  private static final int STEP_COUNT = 200;
  private static final int NONE = -1;

  @Property(seed = "1", tries = 200)
  void resultsEqualThoseOfTheModel(@ForAll long seed) {
    Run run = new Run(new Random(seed));
    for (int step = 0; step < STEP_COUNT; step++) {
      run.runStep();
    }
  }

  /** One grant. Without declared marks, only {@code rowIndex} reaches the coordinator. */
  private record Write(
      int rowIndex, int tableIndex, int indexList, int value, boolean isDeclared) {}

  private record Undo(List<Write> writes, long logIndex) {}

  private record Query(Read.Builder read, Predicate<Write> matcher) {}

  private record Wait(Call call, Set<Long> dependencyIds) {}

  private static final class Run {
    private final Random random;
    private final TestCluster cluster = new TestCluster();
    private final Map<Long, List<Write>> writesByHolder = new LinkedHashMap<>();
    private final List<Undo> undos = new ArrayList<>();
    private final List<Query> queries = new ArrayList<>();
    private final List<Wait> waits = new ArrayList<>();
    private TestReads reads = new TestReads(cluster.connectInstance(1));

    Run(Random random) {
      this.random = random;
    }

    void runStep() {
      int draw = random.nextInt(100);
      if (draw < 30 || writesByHolder.isEmpty()) {
        grantWrite();
      } else if (draw < 50) {
        endHolder(drawHolder());
      } else if (draw < 70 || queries.isEmpty()) {
        queries.add(drawQuery());
      } else if (draw < 99) {
        validateQuery(queries.remove(random.nextInt(queries.size())));
      } else {
        waits.clear();
        reads.instance().group.electLeader();
        reads = new TestReads(cluster.connectInstance(1));
      }
      assertThat(waits).noneMatch(wait -> wait.call().isAnswered());
      assertThat(reads.instance().getStatistics().waiterCount()).isEqualTo(waits.size());
    }

    private void grantWrite() {
      long holder =
          writesByHolder.isEmpty() || random.nextInt(3) > 0 ? beginTransaction() : drawHolder();
      Write write =
          new Write(
              random.nextInt(NONE, 6),
              random.nextInt(2),
              random.nextInt(2),
              random.nextInt(3),
              random.nextInt(15) > 0);
      AcquireRequest.Builder acquire = reads.instance().createAcquire(holder).setWaitMs(0);
      if (write.rowIndex() != NONE) {
        acquire.addAllWriteKeys(createKeys(write.rowIndex()));
      }
      if (write.isDeclared()) {
        acquire
            .clearMarks()
            .addMarks(MarkHashes.hashTable(createKey(write.tableIndex()), 1L + write.indexList()))
            .addMarks(MarkHashes.hashValue(createKey(write.value())));
      }
      if (reads.instance().acquire(acquire).getStatus() == Status.OK) {
        writesByHolder.computeIfAbsent(holder, _ -> new ArrayList<>()).add(write);
      }
    }

    private void endHolder(long holder) {
      List<Write> writes = writesByHolder.remove(holder);
      boolean isUndone = random.nextInt(3) == 0;
      if (isUndone) {
        reads.undoTransaction(holder);
        undos.add(new Undo(writes, reads.instance().group.getAppliedIndex()));
      } else {
        // A failed branch rolls its transaction back, but has written nothing.
        reads.instance().vote(holder, random.nextInt(4) == 0 ? Vote.FAILED : Vote.PREPARED);
        cluster.commit(holder);
      }
      for (Wait wait : List.copyOf(waits)) {
        if (wait.dependencyIds().remove(holder) && (isUndone || wait.dependencyIds().isEmpty())) {
          assertResult(wait.call(), isUndone ? READ_STALE : READ_VALID);
          waits.remove(wait);
        }
      }
    }

    private Query drawQuery() {
      int index = random.nextInt(3);
      int indexList = random.nextInt(2);
      LockKey key = createKey(index);
      return switch (random.nextInt(5)) {
        case 0 ->
            new Query(
                reads.createRead().addAllLockKeys(createKeys(index)),
                write -> write.rowIndex() == index);
        case 1 -> createQuery(write -> write.value() == index, MarkHashes.hashValue(key));
        case 2 -> createQuery(write -> write.tableIndex() == index, MarkHashes.hashTable(key));
        case 3 ->
            createQuery(
                write ->
                    write.value() == index
                        || (write.tableIndex() == index && write.indexList() != indexList),
                MarkHashes.hashValue(key),
                MarkHashes.hashTable(key, 1L + indexList));
        default -> createQuery(_ -> true, MarkHashes.EVERY_TABLE);
      };
    }

    private Query createQuery(Predicate<Write> matcher, long... patterns) {
      return new Query(reads.createRead(patterns), matcher.or(write -> !write.isDeclared()));
    }

    private void validateQuery(Query query) {
      int waitMs = random.nextBoolean() ? Limits.MAX_TIMEOUT_MS : 0;
      boolean isAcquire = random.nextBoolean();
      long reader = isAcquire ? beginTransaction() : drawHolder();
      Call call =
          isAcquire
              ? reads
                  .instance()
                  .acquire(reads.createAcquire(reader).setWaitMs(waitMs).addReads(query.read()))
              : reads.sendCheck(
                  CheckLocksRequest.newBuilder()
                      .setTransactionId(reader)
                      .setBranchId(reads.instance().getBranchId())
                      .setWaitMs(waitMs)
                      .addReads(query.read()));
      Set<Long> dependencyIds = new HashSet<>(writesByHolder.keySet());
      dependencyIds.removeIf(
          id -> id == reader || writesByHolder.get(id).stream().noneMatch(query.matcher()));
      if (undos.stream()
          .filter(undo -> undo.logIndex() > query.read().getPosition())
          .anyMatch(undo -> undo.writes().stream().anyMatch(query.matcher()))) {
        assertResult(call, READ_STALE);
      } else if (dependencyIds.isEmpty()) {
        assertResult(call, READ_VALID);
      } else if (waitMs == 0) {
        assertResult(call, READ_UNDECIDED);
      } else {
        waits.add(new Wait(call, dependencyIds));
      }
    }

    private long beginTransaction() {
      return cluster.connectToHome().begin(Limits.MAX_TIMEOUT_MS).getReply().getTransactionId();
    }

    private long drawHolder() {
      return List.copyOf(writesByHolder.keySet()).get(random.nextInt(writesByHolder.size()));
    }

    private static LockKey createKey(int index) {
      return LockKey.inNamespace("key").addInteger(index).build();
    }

    private static void assertResult(Call call, ReadResult expected) {
      assertThat(call.getStatus()).isIn(Status.OK, Status.LOCK_CONFLICT);
      assertThat(TestReads.getReadResult(call)).isEqualTo(expected);
    }
  }
}
