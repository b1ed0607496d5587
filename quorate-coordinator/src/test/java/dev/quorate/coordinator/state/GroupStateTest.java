package dev.quorate.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.coordinator.format.CommandBatch;
import dev.quorate.coordinator.format.SnapshotPage;
import dev.quorate.coordinator.resource.LockTable;
import dev.quorate.coordinator.resource.Participation;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.coordinator.resource.Waiter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class GroupStateTest {
  private static final int ENTRY_COUNT = 400;

  @Property(seed = "1", tries = 300)
  void locksAreExclusiveAndNoWaiterIsLeftGrantable(@ForAll long seed) {
    List<CommandBatch> log = RandomLog.generate(seed, ENTRY_COUNT);
    GroupState state = new GroupState(0);
    for (int index = 0; index < ENTRY_COUNT; index++) {
      RandomLog.apply(state, log, index);
      Resource resource = state.findResource(RandomLog.RESOURCE_ID);
      for (long key = 0; key < RandomLog.KEY_COUNT; key++) {
        checkKey(resource, key);
      }
      for (Waiter waiter : resource.getLocks().getQueues().copyWaiters()) {
        assertThat(isBlocked(resource.getLocks(), waiter)).as("entry %d", index).isTrue();
        assertThat(resource.find(waiter.getTransactionId())).isInstanceOf(Participation.Open.class);
      }
    }
  }

  @Property(seed = "2", tries = 300)
  void snapshotPlusLogSuffixEqualsTheWholeLog(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = ENTRY_COUNT) int snapshotIndex)
      throws IOException {
    List<CommandBatch> log = RandomLog.generate(seed, ENTRY_COUNT);
    GroupState original = applyRange(new GroupState(0), log, 0, snapshotIndex);
    SnapshotWriter snapshot = new SnapshotWriter(original);
    applyRange(original, log, snapshotIndex, ENTRY_COUNT);

    GroupState restored = SnapshotReader.read(0, new ByteArrayInputStream(write(snapshot)));
    applyRange(restored, log, snapshotIndex, ENTRY_COUNT);

    assertThat(listRecords(restored)).containsExactlyInAnyOrderElementsOf(listRecords(original));
  }

  @Property(seed = "3", tries = 500)
  void truncatedSnapshotIsRefusedAndADamagedOneFailsOnlyWithIoException(@ForAll long seed)
      throws IOException {
    Random random = new Random(seed);
    byte[] bytes =
        write(
            new SnapshotWriter(
                applyRange(new GroupState(0), RandomLog.generate(seed, 100), 0, 100)));
    InputStream truncated = new ByteArrayInputStream(bytes, 0, random.nextInt(bytes.length));
    assertThatThrownBy(() -> SnapshotReader.read(0, truncated)).isInstanceOf(IOException.class);

    bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    assertThat(catchThrowable(() -> SnapshotReader.read(0, new ByteArrayInputStream(bytes))))
        .matches(failure -> failure == null || failure instanceof IOException);
  }

  @Test
  void entryOfALaterFormatIsRefused() {
    CommandBatch entry = CommandBatch.newBuilder().setFormatVersion(6).build();

    assertThatThrownBy(() -> new GroupState(0).apply(1, 1, 1, entry, CommandCallbacks.NONE))
        .hasMessageContaining("format version 6");
  }

  /** The files were written by the first release and must never be regenerated. */
  @Test
  void logAndSnapshotOfFormatVersion1StillAgree() throws IOException {
    List<CommandBatch> log = new ArrayList<>();
    try (InputStream entries = getClass().getResourceAsStream("version-1.log");
        InputStream snapshot = getClass().getResourceAsStream("version-1.snapshot")) {
      while (CommandBatch.parseDelimitedFrom(entries) instanceof CommandBatch entry) {
        log.add(entry);
      }

      assertThat(listRecords(SnapshotReader.read(0, snapshot)))
          .hasSizeGreaterThan(20)
          .containsExactlyInAnyOrderElementsOf(
              listRecords(applyRange(new GroupState(0), log, 0, log.size())));
    }
  }

  private static void checkKey(Resource resource, long key) {
    List<Long> writers = new ArrayList<>();
    List<Long> holders = new ArrayList<>();
    for (Object element :
        resource.captureParticipations().get().stream().flatMap(Arrays::stream).toList()) {
      Participation participation = (Participation) element;
      boolean isWriter = Arrays.stream(participation.writeKeys()).anyMatch(each -> each == key);
      if (isWriter) {
        writers.add(participation.transactionId());
      }
      if (isWriter
          || Arrays.stream(participation.reservationKeys()).anyMatch(each -> each == key)) {
        holders.add(participation.transactionId());
      }
    }
    assertThat(resource.getLocks().isLocked(key)).isEqualTo(!holders.isEmpty());
    if (!writers.isEmpty()) {
      assertThat(holders).containsExactly(resource.getLocks().getWriter(key));
    }
  }

  private static boolean isBlocked(LockTable locks, Waiter waiter) {
    return Arrays.stream(waiter.request().writeKeys())
            .anyMatch(key -> locks.isBlockedOn(waiter, key, true))
        || Arrays.stream(waiter.request().reservationKeys())
            .anyMatch(key -> locks.isBlockedOn(waiter, key, false));
  }

  private static GroupState applyRange(
      GroupState state, List<CommandBatch> log, int start, int end) {
    for (int index = start; index < end; index++) {
      RandomLog.apply(state, log, index);
    }
    return state;
  }

  private static byte[] write(SnapshotWriter snapshot) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    snapshot.writeTo(output);
    return output.toByteArray();
  }

  /** Returns the content of a snapshot, with the records of unordered maps as single elements. */
  private static List<Object> listRecords(GroupState state) throws IOException {
    InputStream input = new ByteArrayInputStream(write(new SnapshotWriter(state)));
    List<Object> records = new ArrayList<>();
    while (SnapshotPage.parseDelimitedFrom(input) instanceof SnapshotPage page) {
      records.addAll(page.getTransactionsList());
      records.addAll(page.getParticipationsList());
      records.add(page.toBuilder().clearTransactions().clearParticipations().build());
    }
    return records;
  }
}
