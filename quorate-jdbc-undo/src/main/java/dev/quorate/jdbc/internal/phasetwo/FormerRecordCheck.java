package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.jdbc.internal.core.ResourceTable;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SessionSource;
import dev.quorate.jdbc.internal.undo.UndoEncoding;
import dev.quorate.jdbc.internal.undo.UndoTable;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.util.Set;
import java.util.TreeSet;

/**
 * Keeps a database out of use while it has records of {@link FormerSchemas}. Lock keys contain the
 * schema, so their locks do not cover its rows. Thread-safe.
 */
public final class FormerRecordCheck {
  private final SessionSource sessions;
  private final UndoTable undoTable;
  private final FormerSchemas formerSchemas;
  private volatile boolean mayHaveFormerRecords;

  /** Reads the database once. */
  public FormerRecordCheck(SessionSource sessions, UndoTable undoTable, ResourceTable resourceTable)
      throws SQLException {
    this.sessions = sessions;
    this.undoTable = undoTable;
    formerSchemas = new FormerSchemas(resourceTable);
    mayHaveFormerRecords = !readFormerSchemas().isEmpty();
  }

  /** Fails until the former records are settled, and runs no SQL after that. */
  public void checkDatabase() throws SQLException {
    if (mayHaveFormerRecords) {
      Set<String> schemas = readFormerSchemas();
      if (!schemas.isEmpty()) {
        throw new SQLTransientException(
            "The database was named %s, and is unavailable until the transactions that wrote it then are settled; see `quorate status`"
                .formatted(String.join(", ", schemas)),
            "55000");
      }
      mayHaveFormerRecords = false;
    }
  }

  /** A sample suffices, because no instance adds a record while former ones exist. */
  private Set<String> readFormerSchemas() throws SQLException {
    try (Session session = sessions.openSession()) {
      Set<String> schemas = new TreeSet<>();
      for (byte[] payload : undoTable.samplePayloads(session)) {
        try {
          schemas.addAll(formerSchemas.findFormerSchemas(session, payload));
          schemas.addAll(FormerSchemas.findProbableFormerSchemas(session, payload));
        } catch (UndoEncoding.UnreadableRecordException parked) {
          // Its order is parked, and its schemas are unknown.
        }
      }
      return schemas;
    }
  }
}
