package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.jdbc.internal.core.ResourceTable;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.undo.Change;
import dev.quorate.jdbc.internal.undo.UndoEncoding;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Records name their tables with the schema. In a database that was copied under another name, that
 * is the previous database, which no order may write.
 */
record FormerSchemas(ResourceTable resourceTable) {
  /** Decodes {@code payloads} with the home schema in place of each former one. */
  List<UndoRecord> decodeRecords(Session session, List<byte[]> payloads) throws SQLException {
    String homeSchema = session.getDialect().getHomeSchema();
    List<UndoRecord> records = new ArrayList<>();
    for (byte[] payload : payloads) {
      Set<String> movedSchemas =
          selectMovedSchemas(session, payload, findFormerSchemas(session, payload));
      records.add(
          UndoEncoding.decodeRecord(
              payload, schema -> movedSchemas.contains(schema) ? homeSchema : schema));
    }
    return records;
  }

  /** Like {@link #checkRecords} and then {@link #decodeRecords}, and usually decodes only once. */
  List<UndoRecord> decodeCheckedRecords(Session session, List<byte[]> payloads)
      throws SQLException {
    String homeSchema = session.getDialect().getHomeSchema();
    List<UndoRecord> records = new ArrayList<>(payloads.size());
    for (byte[] payload : payloads) {
      UndoRecord record =
          homeSchema.equals(UndoEncoding.readHomeSchema(payload))
              ? UndoEncoding.decodeRecord(payload)
              : null;
      if (record == null
          || !record.listTables().stream().allMatch(table -> table.schema().equals(homeSchema))) {
        checkRecords(session, List.of(payload), /* isConfirmedByOperator= */ false);
        record = decodeRecords(session, List.of(payload)).get(0);
      }
      records.add(record);
    }
    return records;
  }

  /**
   * Fails if a table of {@code payloads} is in a schema that may not belong to this resource.
   *
   * @param isConfirmedByOperator whether the schemas without a {@code quorate_resource} are known
   *     to be those that the branches wrote
   */
  void checkRecords(Session session, List<byte[]> payloads, boolean isConfirmedByOperator)
      throws SQLException {
    String homeSchema = session.getDialect().getHomeSchema();
    for (byte[] payload : payloads) {
      Set<String> formerSchemas = findFormerSchemas(session, payload);
      Set<String> movedSchemas = selectMovedSchemas(session, payload, formerSchemas);
      List<TableName> tables = listTables(payload);
      boolean isHomeSchemaUnknown =
          UndoEncoding.readHomeSchema(payload) == null
              && tables.stream().noneMatch(table -> table.schema().equals(homeSchema));
      for (TableName table : tables) {
        if (movedSchemas.contains(table.schema())
            || (formerSchemas.isEmpty() && table.schema().equals(homeSchema))) {
          continue;
        }
        if (table.schema().equals(homeSchema) || isOtherHomeSchema(session, table)) {
          throw new UndoConflictException(
              "Schema %s has a %s, so its table %s may not be the one that the branch wrote. Repair the rows of `quorate recover show`, and choose keep"
                  .formatted(table.schema(), ResourceTable.NAME, table.name()));
        }
        if (!isConfirmedByOperator
            && (!formerSchemas.isEmpty()
                || (isHomeSchemaUnknown && hasTable(session, homeSchema, table.name())))) {
          throw new UndoConflictException(
              "Schema %s may have been renamed. If %s is still the table that the branch wrote, run `quorate recover resolve`; otherwise repair the rows. Then choose keep"
                  .formatted(table.schema(), table));
        }
      }
    }
  }

  static List<TableName> listTables(List<UndoRecord> records) {
    return records.stream()
        .flatMap(record -> record.statements().stream())
        .flatMap(List::stream)
        .map(change -> change.layout().table())
        .distinct()
        .toList();
  }

  /**
   * Returns the previous name of the home schema, if it has changed since {@code payload} was
   * stored. A record of release 0.1 or 0.2 lacks that name. No branch may write another home
   * schema, so one of this resource that such a record names was its own.
   */
  Set<String> findFormerSchemas(Session session, byte[] payload) throws SQLException {
    String recordedSchema = UndoEncoding.readHomeSchema(payload);
    if (recordedSchema != null) {
      return recordedSchema.equals(session.getDialect().getHomeSchema())
          ? Set.of()
          : Set.of(recordedSchema);
    }
    Set<String> formerSchemas = new HashSet<>();
    for (TableName table : listTables(payload)) {
      if (resourceTable.isCopyOfHomeSchema(session, table.schema())) {
        formerSchemas.add(table.schema());
      }
    }
    return formerSchemas;
  }

  /**
   * For a record of release 0.1 or 0.2, returns the schemas of the tables that this resource has
   * only in its home schema now. Its order is parked, and its rows are still undecided.
   */
  static Set<String> findProbableFormerSchemas(Session session, byte[] payload)
      throws SQLException {
    Set<String> schemas = new HashSet<>();
    if (UndoEncoding.readHomeSchema(payload) == null) {
      String homeSchema = session.getDialect().getHomeSchema();
      for (TableName table : listTables(payload)) {
        if (!table.schema().equals(homeSchema)
            && hasTable(session, homeSchema, table.name())
            && (!hasTable(session, table.schema(), table.name())
                || isOtherHomeSchema(session, table))) {
          schemas.add(table.schema());
        }
      }
    }
    return schemas;
  }

  /** Omits a former schema of which only the {@code quorate_} objects have moved. */
  private static Set<String> selectMovedSchemas(
      Session session, byte[] payload, Set<String> formerSchemas) throws SQLException {
    Set<String> movedSchemas = new HashSet<>();
    if (!formerSchemas.isEmpty()) {
      for (TableName table : listTables(payload)) {
        if (formerSchemas.contains(table.schema())
            && hasTable(session, session.getDialect().getHomeSchema(), table.name())) {
          movedSchemas.add(table.schema());
        }
      }
    }
    return movedSchemas;
  }

  /** Omits the system catalog of large objects. */
  private static List<TableName> listTables(byte[] payload) throws SQLException {
    return UndoEncoding.decodeRecord(payload).listChanges(Change.class).stream()
        .filter(change -> !(change instanceof Change.CreatedObject))
        .map(change -> change.layout().table())
        .distinct()
        .toList();
  }

  private static boolean isOtherHomeSchema(Session session, TableName table) throws SQLException {
    return session.getDialect().isOtherHomeSchema(session.getConnection(), table.schema());
  }

  private static boolean hasTable(Session session, String schema, String name) throws SQLException {
    return session
        .getDialect()
        .loadTable(session.getConnection(), new TableName(schema, name))
        .isPresent();
  }
}
