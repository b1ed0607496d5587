package dev.quorate.jdbc.internal.undo;

import com.google.protobuf.CodedInputStream;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.undo.Change.CounterChange;
import dev.quorate.jdbc.internal.undo.Change.CreatedObject;
import dev.quorate.jdbc.internal.undo.Change.Layout;
import dev.quorate.jdbc.internal.undo.Change.OrphanedValue;
import dev.quorate.jdbc.internal.undo.Change.RowChange;
import dev.quorate.jdbc.internal.undo.Change.VersionChange;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.SQLDataException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of an undo record. Counts are varints, and texts are length-prefixed UTF-8.
 *
 * <pre>
 * record    = version [homeSchema, from version 2 on] statementCount statement* [conflictDigest]
 * statement = changeCount change*
 * change    = kind layoutIndex [layout, at the first use of its index] value*
 * layout    = schema table keyColumnCount columnCount name*
 * value     = tag [payload]
 * </pre>
 *
 * An update stores its key once. A counter change stores its key and its amount, and the remaining
 * kinds only a key. A {@link HashPrefix} may precede the record.
 */
public final class UndoEncoding {
  private static final int VERSION_WITHOUT_HOME_SCHEMA = 1;
  private static final int VERSION = 2;

  private static final int INSERT = 0;
  private static final int DELETE = 1;
  private static final int UPDATE = 2;
  private static final int APPLIED_DELTA = 3;
  private static final int DEFERRED_DELTA = 4;
  private static final int VERSION_CHANGE = 5;
  private static final int ORPHANED_VALUE = 6;
  private static final int CREATED_OBJECT = 7;
  private static final int COLUMN_TYPES = 8;
  private static final int STORED_EVENTS = 20;

  private static final int NULL = 0;
  private static final int LONG = 1;
  private static final int DOUBLE = 2;
  private static final int DECIMAL = 3;
  private static final int TEXT = 4;
  private static final int BYTES = 5;

  /** A payload is damaged or of another version. The message contains no row values. */
  public static final class UnreadableRecordException extends SQLDataException {
    private static final long serialVersionUID = 1;

    UnreadableRecordException(Exception cause) {
      super("An undo record is not readable: " + cause.getMessage(), "22000", cause);
    }
  }

  /** Numbers the layouts of one record. Most have only one, which is then never hashed. */
  private static final class LayoutIndexes {
    private @Nullable Layout firstLayout;
    private Map<Layout, Integer> laterIndexes = Map.of();

    int getCount() {
      return firstLayout == null ? 0 : 1 + laterIndexes.size();
    }

    int addLayout(Layout layout) {
      if (firstLayout == null || Objects.equals(firstLayout, layout)) {
        firstLayout = layout;
        return 0;
      } else if (laterIndexes.isEmpty()) {
        laterIndexes = new HashMap<>();
      }
      return laterIndexes.computeIfAbsent(layout, absent -> getCount());
    }
  }

  private UndoEncoding() {}

  /** Encodes {@code record} without a home schema, as releases 0.1 and 0.2 stored it. */
  public static byte[] encodeRecord(UndoRecord record) {
    return encodeRecord(record, null);
  }

  /** {@code homeSchema} is the schema of the {@code quorate_undo} that the branch wrote. */
  public static byte[] encodeRecord(UndoRecord record, @Nullable String homeSchema) {
    return encodeRecord(record, homeSchema, /* prefixBytes= */ 0);
  }

  /** Leaves {@code prefixBytes} of the result for a {@link HashPrefix}. */
  static byte[] encodeRecord(UndoRecord record, @Nullable String homeSchema, int prefixBytes) {
    RecordOutput output = new RecordOutput(prefixBytes);
    LayoutIndexes layoutIndexes = new LayoutIndexes();
    if (homeSchema == null) {
      output.writeUnsigned(VERSION_WITHOUT_HOME_SCHEMA);
    } else {
      output.writeUnsigned(VERSION);
      output.writeText(homeSchema);
    }
    output.writeUnsigned(record.statements().size());
    for (List<Change> statement : record.statements()) {
      output.writeUnsigned(statement.size());
      for (Change change : statement) {
        writeChange(output, change, layoutIndexes);
      }
    }
    if (record.conflictDigest() != null) {
      output.writeText(record.conflictDigest());
    }
    return output.toByteArray();
  }

  /**
   * Decodes the result of {@link #encodeRecord}.
   *
   * @throws SQLDataException if {@code payload} is damaged or of another version
   */
  public static UndoRecord decodeRecord(byte[] payload) throws SQLDataException {
    return decodeRecord(payload, UnaryOperator.identity());
  }

  /** Decodes {@code payload} with {@code homeSchema} in place of the recorded one. */
  public static UndoRecord decodeInHomeSchema(byte[] payload, String homeSchema)
      throws SQLDataException {
    String recordedHomeSchema = readHomeSchema(payload);
    return decodeRecord(payload, schema -> schema.equals(recordedHomeSchema) ? homeSchema : schema);
  }

  /**
   * Like {@link #decodeRecord(byte[])}, and replaces the schema of each table by {@code
   * schemaMapper}.
   */
  public static UndoRecord decodeRecord(byte[] payload, UnaryOperator<String> schemaMapper)
      throws SQLDataException {
    try {
      CodedInputStream input = openRecord(payload);
      readHeader(input);
      UndoRecord record = UndoRecord.createEmpty();
      List<Layout> layouts = new ArrayList<>();
      for (int statementCount = input.readUInt32(); statementCount > 0; statementCount--) {
        List<Change> statement = new ArrayList<>();
        for (int changeCount = input.readUInt32(); changeCount > 0; changeCount--) {
          statement.add(readChange(input, layouts, schemaMapper));
        }
        record.statements().add(statement);
      }
      String digest = input.isAtEnd() ? null : input.readString();
      if (!input.isAtEnd() || "".equals(digest)) {
        throw new IOException("it has trailing bytes");
      }
      return new UndoRecord(record.statements(), digest);
    } catch (IOException | NumberFormatException failure) {
      throw new UnreadableRecordException(failure);
    }
  }

  /** Returns the home schema of the branch, or null for a record of release 0.1 or 0.2. */
  public static @Nullable String readHomeSchema(byte[] payload) throws SQLDataException {
    try {
      return readHeader(openRecord(payload));
    } catch (IOException failure) {
      throw new UnreadableRecordException(failure);
    }
  }

  private static CodedInputStream openRecord(byte[] payload) throws IOException {
    CodedInputStream input = CodedInputStream.newInstance(payload);
    input.skipRawBytes(HashPrefix.measurePrefix(payload));
    return input;
  }

  private static @Nullable String readHeader(CodedInputStream input) throws IOException {
    int version = input.readUInt32();
    if (version != VERSION && version != VERSION_WITHOUT_HOME_SCHEMA) {
      throw new IOException(
          "its version is " + version + ", and this client reads up to " + VERSION);
    }
    return version == VERSION ? input.readString() : null;
  }

  private static void writeChange(RecordOutput output, Change change, LayoutIndexes layoutIndexes) {
    if (change instanceof CounterChange delta) {
      output.writeUnsigned(delta.isDeferred() ? DEFERRED_DELTA : APPLIED_DELTA);
      writeLayout(output, delta.layout(), layoutIndexes);
      writeValues(output, delta.key(), 0);
      writeDecimal(output, delta.amount());
    } else if (change instanceof RowChange row) {
      output.writeUnsigned(row.before() == null ? INSERT : row.after() == null ? DELETE : UPDATE);
      writeLayout(output, row.layout(), layoutIndexes);
      writeValues(output, row.before(), 0);
      writeValues(output, row.after(), row.before() == null ? 0 : row.layout().keyColumnCount());
    } else {
      output.writeUnsigned(
          change instanceof VersionChange
              ? VERSION_CHANGE
              : change instanceof OrphanedValue
                  ? ORPHANED_VALUE
                  : change instanceof CreatedObject
                      ? CREATED_OBJECT
                      : change instanceof Change.StoredEvents ? STORED_EVENTS : COLUMN_TYPES);
      writeLayout(output, change.layout(), layoutIndexes);
      writeValues(output, change.getKey(), 0);
    }
  }

  private static Change readChange(
      CodedInputStream input, List<Layout> layouts, UnaryOperator<String> schemaMapper)
      throws IOException {
    int kind = input.readUInt32();
    Layout layout = readLayout(input, layouts, schemaMapper);
    int columnCount = layout.columns().size();
    return switch (kind) {
      case INSERT -> new RowChange(layout, null, readValues(input, new Object[columnCount], 0));
      case DELETE -> new RowChange(layout, readValues(input, new Object[columnCount], 0), null);
      case UPDATE -> {
        Tuple before = readValues(input, new Object[columnCount], 0);
        yield new RowChange(
            layout, before, readValues(input, before.copyValues(), layout.keyColumnCount()));
      }
      case APPLIED_DELTA, DEFERRED_DELTA ->
          new CounterChange(
              layout, readKey(input, layout), readDecimal(input), kind == DEFERRED_DELTA);
      case VERSION_CHANGE -> new VersionChange(layout, readKey(input, layout));
      case ORPHANED_VALUE -> new OrphanedValue(layout, readKey(input, layout));
      case CREATED_OBJECT -> new CreatedObject(layout, readKey(input, layout));
      case STORED_EVENTS -> new Change.StoredEvents(layout, readKey(input, layout));
      case COLUMN_TYPES -> new Change.ColumnTypes(layout, readKey(input, layout));
      default -> throw new IOException("it has the unknown change kind " + kind);
    };
  }

  private static Tuple readKey(CodedInputStream input, Layout layout) throws IOException {
    return readValues(input, new Object[layout.keyColumnCount()], 0);
  }

  private static void writeLayout(RecordOutput output, Layout layout, LayoutIndexes layoutIndexes) {
    int nextIndex = layoutIndexes.getCount();
    int index = layoutIndexes.addLayout(layout);
    output.writeUnsigned(index);
    if (index == nextIndex) {
      output.writeText(layout.table().schema());
      output.writeText(layout.table().name());
      output.writeUnsigned(layout.keyColumnCount());
      output.writeUnsigned(layout.columns().size());
      for (String column : layout.columns()) {
        output.writeText(column);
      }
    }
  }

  private static Layout readLayout(
      CodedInputStream input, List<Layout> layouts, UnaryOperator<String> schemaMapper)
      throws IOException {
    int index = input.readUInt32();
    if (index < 0 || index > layouts.size()) {
      throw new IOException("it refers to the unknown layout " + index);
    } else if (index == layouts.size()) {
      TableName table = new TableName(schemaMapper.apply(input.readString()), input.readString());
      int keyColumnCount = input.readUInt32();
      List<String> columns = new ArrayList<>();
      for (int columnCount = input.readUInt32(); columnCount > 0; columnCount--) {
        columns.add(input.readString());
      }
      if (keyColumnCount < 0 || keyColumnCount > columns.size()) {
        throw new IOException("its keyColumnCount " + keyColumnCount + " is out of range");
      }
      layouts.add(new Layout(table, columns, keyColumnCount));
    }
    return layouts.get(index);
  }

  private static void writeValues(RecordOutput output, @Nullable Tuple tuple, int firstIndex) {
    for (int index = firstIndex; tuple != null && index < tuple.size(); index++) {
      Object value = tuple.getValue(index);
      if (value == null) {
        output.writeUnsigned(NULL);
      } else if (value instanceof Long number) {
        output.writeUnsigned(LONG);
        output.writeSigned(number);
      } else if (value instanceof String text) {
        output.writeUnsigned(TEXT);
        output.writeText(text);
      } else if (value instanceof Double number) {
        output.writeUnsigned(DOUBLE);
        output.writeDouble(number);
      } else if (value instanceof BigDecimal number) {
        output.writeUnsigned(DECIMAL);
        writeDecimal(output, number);
      } else if (value instanceof byte[] bytes) {
        output.writeUnsigned(BYTES);
        output.writeBytes(bytes);
      } else {
        throw new IllegalArgumentException(value.getClass() + " is not an image value type");
      }
    }
  }

  private static Tuple readValues(CodedInputStream input, @Nullable Object[] values, int firstIndex)
      throws IOException {
    for (int index = firstIndex; index < values.length; index++) {
      values[index] = readValue(input);
    }
    return new Tuple(values);
  }

  private static @Nullable Object readValue(CodedInputStream input) throws IOException {
    int tag = input.readUInt32();
    return switch (tag) {
      case NULL -> null;
      case LONG -> Long.valueOf(input.readSInt64());
      case DOUBLE -> Double.valueOf(input.readDouble());
      case DECIMAL -> readDecimal(input);
      case TEXT -> input.readStringRequireUtf8();
      case BYTES -> input.readByteArray();
      default -> throw new IOException("it has the unknown value tag " + tag);
    };
  }

  private static void writeDecimal(RecordOutput output, BigDecimal number) {
    output.writeBytes(number.unscaledValue().toByteArray());
    output.writeSigned(number.scale());
  }

  private static BigDecimal readDecimal(CodedInputStream input) throws IOException {
    return new BigDecimal(new BigInteger(input.readByteArray()), input.readSInt32());
  }
}
