package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.jdbc.internal.dialect.TableName;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.undo.ResourceTable;
import dev.quorate.jdbc.internal.undo.UndoEncoding;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Records name their tables with the schema. In a database that was copied under another name, that
 * is the previous database, which no order may write.
 */
record FormerSchemas(ResourceTable resourceTable) {
  /** Decodes {@code payloads} with the home schema in place of each former one. */
  List<UndoRecord> decodeRecords(Session session, List<byte[]> payloads) throws SQLException {
    List<UndoRecord> records = decodeRecords(payloads, UnaryOperator.identity());
    Set<String> formerSchemas = findFormerSchemas(session, records);
    String homeSchema = session.getDialect().getHomeSchema();
    return formerSchemas.isEmpty()
        ? records
        : decodeRecords(payloads, schema -> formerSchemas.contains(schema) ? homeSchema : schema);
  }

  static List<UndoRecord> decodeRecords(List<byte[]> payloads, UnaryOperator<String> schemaMapper)
      throws SQLException {
    List<UndoRecord> records = new ArrayList<>();
    for (byte[] payload : payloads) {
      records.add(UndoEncoding.decodeRecord(payload, schemaMapper));
    }
    return records;
  }

  static List<TableName> listTables(List<UndoRecord> records) {
    return records.stream()
        .flatMap(record -> record.statements().stream())
        .flatMap(List::stream)
        .map(change -> change.layout().table())
        .distinct()
        .toList();
  }

  /** No branch may write another home schema, so one that a record names was its own. */
  Set<String> findFormerSchemas(Session session, List<UndoRecord> records) throws SQLException {
    List<String> schemas = listTables(records).stream().map(TableName::schema).distinct().toList();
    Set<String> formerSchemas = new HashSet<>();
    for (String schema : schemas) {
      if (resourceTable.isCopyOfHomeSchema(session, schema)) {
        formerSchemas.add(schema);
      }
    }
    return formerSchemas;
  }
}
