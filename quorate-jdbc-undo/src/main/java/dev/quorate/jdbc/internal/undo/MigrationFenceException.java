package dev.quorate.jdbc.internal.undo;

import java.sql.SQLException;

/**
 * The fence of {@code quorate migrate} has rejected an undo record. The database's error is not its
 * cause, because frameworks would take that for a violated constraint of the application.
 */
public final class MigrationFenceException extends SQLException {
  private static final long serialVersionUID = 1;

  MigrationFenceException() {
    super(
        "Global transactions cannot write to this database, because `quorate migrate` is running or was interrupted (%s)"
            .formatted(UndoTable.FENCE_NAME),
        "55000");
  }
}
