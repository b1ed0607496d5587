package dev.quorate.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.testkit.workload.Statement;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryTest {
  @TempDir Path directory;

  @Property(seed = "1", tries = 200)
  void integersSurviveEncoding(@ForAll List<Long> values) {
    RecordOutput output = new RecordOutput().writeLongs(new LongArrayList(values));
    byte[] bytes = new byte[output.getSize()];
    output.takeContent().get(bytes);
    RecordInput input = new RecordInput(bytes);

    assertThat((List<Long>) input.readLongs()).isEqualTo(values);
    assertThat(input.hasRemaining()).isFalse();
  }

  @Test
  void recordsOfManyBlocksAreReadBackAndDumped() {
    List<TransactionRecord> records =
        LongStream.range(1, 10_000).mapToObj(HistoryTest::createTransaction).toList();
    writeRecords(TransactionRecord.FORMAT, records);
    StringWriter text = new StringWriter();

    new History(directory).dumpText(new PrintWriter(text));

    assertThat(new History(directory).streamTransactions().collect(Collectors.toSet()))
        .isEqualTo(Set.copyOf(records));
    assertThat(text.toString().lines())
        .hasSameSizeAs(records)
        .startsWith("test.transactions " + records.getFirst());
    assertThat(new History(directory, HistoryClock.getTimeUs() + 1).streamTransactions()).isEmpty();
  }

  @Test
  void damageAndOtherVersionsAreReportedAndIncompleteBlockIsSkipped() throws IOException {
    Path file = writeRecords(TransactionRecord.FORMAT, List.of(createTransaction(1)));
    byte[] content = Files.readAllBytes(file);
    History history = new History(directory);

    Files.write(file, Arrays.copyOf(content, content.length - 1));
    assertThat(history.streamTransactions()).isEmpty();

    content[content.length - 1] ^= 1;
    Files.write(file, content);
    assertThatThrownBy(() -> history.streamTransactions().toList())
        .hasMessageContaining("fails its checksum");

    content[RecordFormat.FILE_HEADER_BYTES - 1] = 9;
    Files.write(file, content);
    assertThatThrownBy(() -> history.streamTransactions().toList())
        .hasMessageContaining("format version is 9");
  }

  @Test
  void transactionSettlesWithTheFirstDeliveryInItsLastDatabase() {
    writeRecords(
        DeliveryRecord.FORMAT,
        List.of(
            createDelivery(900, 1, 1), createDelivery(100, 0, 1, 2), createDelivery(300, 1, 1)));

    Settlements settlements = new History(directory).readSettlements();

    assertThat(settlements.getSettleTimeUs(createTransaction(1))).isEqualTo(300);
    assertThat(settlements.getSettleTimeUs(createTransaction(2))).isEqualTo(HistoryClock.NEVER);
    assertThat(settlements.getDuplicates()).containsExactly(new Settlements.Duplicate(1, 900));
  }

  private <T> Path writeRecords(RecordFormat<T> format, List<T> records) {
    try (RecordWriter<T> writer = new RecordWriter<>(format, directory, "test")) {
      records.forEach(writer::writeRecord);
    }
    return format.resolveFile(directory, "test");
  }

  private static DeliveryRecord createDelivery(
      long timeUs, int databaseIndex, long... transactionIds) {
    return new DeliveryRecord(
        timeUs, databaseIndex, 1, DeliveryRecord.Result.ACCEPTED, LongList.of(transactionIds));
  }

  private static TransactionRecord createTransaction(long id) {
    List<BranchRecord> branches =
        IntStream.range(0, 2)
            .mapToObj(
                index ->
                    new BranchWrite(index, index, Statement.COUNTER_DELTA, -id, LongList.of(id, 3)))
            .map(write -> new BranchRecord(write, 7, BranchResult.SUCCEEDED))
            .toList();
    return new TransactionRecord(
        id,
        1,
        2,
        true,
        5_000,
        Ending.COMMIT,
        30,
        1_000,
        990,
        Ending.ABANDON,
        1_200,
        TransactionResult.UNKNOWN,
        HistoryClock.NEVER,
        branches);
  }
}
