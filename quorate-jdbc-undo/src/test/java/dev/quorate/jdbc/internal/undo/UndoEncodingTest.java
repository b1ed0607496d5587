package dev.quorate.jdbc.internal.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.undo.Change.CounterChange;
import dev.quorate.jdbc.internal.undo.Change.Layout;
import dev.quorate.jdbc.internal.undo.Change.RowChange;
import java.math.BigDecimal;
import java.sql.SQLDataException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

final class UndoEncodingTest {
  @Property(tries = 300, seed = "1")
  void recordSurvivesRoundTrip(@ForAll("createRecords") UndoRecord record) throws Exception {
    assertThat(UndoEncoding.decodeRecord(UndoEncoding.encodeRecord(record))).isEqualTo(record);
  }

  @Property(tries = 50, seed = "2")
  void everyTruncationIsRejected(@ForAll("createRecords") UndoRecord record) {
    byte[] payload = UndoEncoding.encodeRecord(record);
    for (int length = 0; length < payload.length; length++) {
      byte[] prefix = Arrays.copyOf(payload, length);
      assertThatThrownBy(() -> UndoEncoding.decodeRecord(prefix))
          .isInstanceOf(SQLDataException.class);
    }
  }

  @Example
  void columnTypesSurviveARoundTrip() throws Exception {
    UndoRecord record =
        new UndoRecord(
            List.of(List.of(new Change.ColumnTypes(createLayout("t"), createTuple(7L)))));

    assertThat(UndoEncoding.decodeRecord(UndoEncoding.encodeRecord(record))).isEqualTo(record);
  }

  /** Records of running services are stored in this form, so these bytes never change. */
  @Example
  void versionOneIsStable() {
    RowChange update = new RowChange(createLayout("t"), createTuple(7L, 10L), createTuple(7L, "x"));

    assertThat(
            HexFormat.of()
                .formatHex(UndoEncoding.encodeRecord(new UndoRecord(List.of(List.of(update))))))
        .isEqualTo("0101010200017301740102016b0176010e0114040178");
  }

  @Example
  void versionTwoStartsWithTheHomeSchema() throws Exception {
    RowChange update = new RowChange(createLayout("t"), createTuple(7L, 10L), createTuple(7L, "x"));
    UndoRecord record = new UndoRecord(List.of(List.of(update)));

    byte[] payload = UndoEncoding.encodeRecord(record, "h");

    assertThat(HexFormat.of().formatHex(payload))
        .isEqualTo("02016801010200017301740102016b0176010e0114040178");
    assertThat(UndoEncoding.readHomeSchema(payload)).isEqualTo("h");
    assertThat(UndoEncoding.decodeRecord(payload)).isEqualTo(record);
  }

  @Provide
  Arbitrary<UndoRecord> createRecords() {
    Arbitrary<Object> values =
        Arbitraries.<Object>oneOf(
                Arbitraries.longs(),
                Arbitraries.longs().map(Double::longBitsToDouble).filter(number -> !number.isNaN()),
                Arbitraries.bigDecimals().ofScale(9),
                Arbitraries.of("", "a,b", "\u0000", "\uD83D\uDED2 \u00e9"),
                Arbitraries.bytes().array(byte[].class).ofMaxSize(5))
            .injectNull(0.1);
    Arbitrary<Change> changes =
        Combinators.combine(
                Arbitraries.integers().between(0, 4),
                Arbitraries.of("stock", "wallet"),
                values,
                values,
                values)
            .as(UndoEncodingTest::createChange);
    return changes.list().ofMaxSize(4).list().ofMaxSize(4).map(UndoRecord::new);
  }

  private static Change createChange(
      int kind, String table, Object key, Object before, Object after) {
    Layout layout = createLayout(table);
    return kind > 2
        ? new CounterChange(layout, createTuple(key), new BigDecimal("-1.50"), kind == 3)
        : new RowChange(
            layout,
            kind == 0 ? null : createTuple(key, before),
            kind == 1 ? null : createTuple(key, after));
  }

  private static Layout createLayout(String table) {
    return new Layout(new TableName("s", table), List.of("k", "v"), 1);
  }

  private static Tuple createTuple(Object... values) {
    return new Tuple(values);
  }
}
