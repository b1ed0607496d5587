package dev.quorate.coordinator.resource;

import static dev.quorate.coordinator.resource.LongArraySets.EMPTY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.command.Acquire;
import dev.quorate.coordinator.command.Resolve;
import dev.quorate.coordinator.format.PhaseTwoDone;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.MarkHashes;
import dev.quorate.protocol.ResourceName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No result depends on whether a participation is compact. */
class CompactParticipationsTest {
  private static final int TRANSACTION_COUNT = 6;
  private static final int MARK_COUNT = 8;

  private final EntryClock clock = new EntryClock();
  private final Resource resource = createResource(CompactParticipations.MAX_COUNT);
  private final Resource reference = createResource(/* maxCompactCount= */ 0);

  @ParameterizedTest
  @ValueSource(ints = {6, 40, 400})
  void randomCommandsHaveTheResultsOfObjects(int keyCount) {
    SplittableRandom random = new SplittableRandom(keyCount);
    int compactStepCount = 0;
    for (int index = 1; index <= 10_000; index++) {
      clock.startEntry(index, 10L * index);
      Function<Resource, Object> command = generateCommand(random, keyCount);
      assertThat(command.apply(resource)).as("entry %d", index).isEqualTo(command.apply(reference));
      assertThat(describeState(resource)).as("entry %d", index).isEqualTo(describeState(reference));
      compactStepCount += Math.min(1, countCompactParticipations(resource));
    }
    assertThat(compactStepCount).isGreaterThan(1_000);
    assertThat(countCompactParticipations(reference)).isZero();
  }

  @Test
  void participationsBeyondTheLimitAreObjectsAndAllMemoryIsFreed() {
    long emptyBytes = resource.estimateSizeBytes();
    int count = CompactParticipations.MAX_COUNT + 10;
    for (long id = 1; id <= count; id++) {
      resource.acquire(new Acquire(0, id, 1, new long[] {id}, EMPTY, new long[] {-1}, true, 0));
    }

    assertThat(countCompactParticipations(resource)).isEqualTo(CompactParticipations.MAX_COUNT);
    assertThat(resource.getLocks().getHolders(KeyMode.MARK, -1).size()).isEqualTo(count);

    LongStream.rangeClosed(1, count).forEach(resource::discard);

    assertThat(resource.estimateSizeBytes()).isEqualTo(emptyBytes);
  }

  @Test
  void captureIsUnaffectedByLaterCommands() {
    Acquire request = new Acquire(0, 1, 1, new long[] {7}, EMPTY, new long[] {-1}, true, 0);
    resource.acquire(request);
    reference.acquire(request);
    Supplier<List<Object[]>> capture = resource.captureParticipations();

    resource.discard(1);
    resource.acquire(new Acquire(0, 2, 2, new long[] {8}, EMPTY, new long[] {-2}, true, 0));

    assertThat(countCompactParticipations(resource)).isOne();
    assertThat(capture.get())
        .usingRecursiveComparison()
        .isEqualTo(reference.captureParticipations().get());
  }

  private Function<Resource, Object> generateCommand(SplittableRandom random, int keyCount) {
    long transactionId = random.nextLong(1, TRANSACTION_COUNT + 1);
    int choice = random.nextInt(100);
    if (choice < 55) {
      Acquire request =
          new Acquire(
              0,
              transactionId,
              random.nextInt(3),
              random.longs(random.nextInt(choice == 0 ? 25 : 3), 0, keyCount).distinct().toArray(),
              choice == 1 ? new long[] {keyCount} : EMPTY,
              random.longs(random.nextInt(4), -MARK_COUNT / 2, MARK_COUNT / 2).toArray(),
              random.nextBoolean(),
              random.nextInt(2));
      return each ->
          each.findEarlierOutcome(request) instanceof AcquireOutcome earlier
              ? List.of(earlier)
              : each.acquire(request);
    } else if (choice < 60) {
      return CompactParticipationsTest::describeMarkHolders;
    }
    Resolve outcome =
        new Resolve(
            0,
            transactionId,
            random.nextInt(8) > 0,
            random.nextInt(10) == 0,
            random.longs(random.nextInt(3), 0, 3).distinct().toArray(),
            random.nextInt(8) == 0 ? new long[] {2} : EMPTY);
    return each -> {
      if (choice < 85) {
        each.resolve(outcome, choice < 63 ? choice - 59 : FormatVersions.LATEST);
      } else if (choice < 94) {
        each.completePhaseTwo(
            PhaseTwoDone.newBuilder().addSettledTransactionIds(transactionId).build());
      } else if (choice < 96) {
        each.discard(transactionId);
      } else if (choice < 97) {
        each.endBranch(transactionId, 1, FormatVersions.LATEST);
      } else {
        each.setObserver(ResourceObserver.NONE);
      }
      return choice;
    };
  }

  private static List<Object> describeMarkHolders(Resource resource) {
    LockTable locks = resource.getLocks();
    List<Object> values = new ArrayList<>();
    for (long mark = -MARK_COUNT / 2; mark < MARK_COUNT / 2; mark++) {
      values.add(new TreeSet<>(locks.getHolders(KeyMode.MARK, mark)));
    }
    values.add(
        Arrays.stream(locks.expandPattern(MarkHashes.EVERY_TABLE)).sorted().boxed().toList());
    return values;
  }

  private static List<Object> describeState(Resource resource) {
    List<Object> values = new ArrayList<>();
    for (long id = 1; id <= TRANSACTION_COUNT; id++) {
      if (resource.find(id) instanceof Participation holder) {
        values.add(
            Arrays.asList(
                id,
                holder.firstGrantMs(),
                holder.lastGrant(),
                Arrays.toString(holder.writeKeys()),
                Arrays.toString(holder.marks()),
                Arrays.toString(holder.endedBranchIds()),
                Arrays.stream(holder.writeKeys()).map(resource.getLocks()::getWriter).sum(),
                holder instanceof Participation.Open open
                    ? open.firstBranchId() + Arrays.toString(open.grantedBranchIds())
                    : null));
      }
    }
    values.add(resource.getLocks().getQueues().copyWaiters());
    values.add(resource.getLocks().getLockedKeyCount());
    values.add(resource.getOpenCount());
    values.add(resource.getBacklogCount());
    values.add(resource.getUndoHistory().getKeyCount());
    long endPosition = resource.getVerificationQueue().getEndPosition();
    values.add(endPosition == 0 ? 0 : resource.getVerificationQueue().get(endPosition - 1));
    return values;
  }

  private static int countCompactParticipations(Resource resource) {
    return resource.getLocks().getCompactParticipations().getCount();
  }

  private Resource createResource(int maxCompactCount) {
    Resource created = new Resource(new ResourceName("stock"), clock, 0, 0, 0, 0);
    created.getLocks().getCompactParticipations().setMaxCount(maxCompactCount);
    return created;
  }
}
