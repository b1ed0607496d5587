package dev.quorate.jdbc.internal.phasetwo;

import java.sql.SQLException;

/** An order cannot be applied without an operator's decision. The message is for the operator. */
final class UndoConflictException extends SQLException {
  private static final long serialVersionUID = 1;

  UndoConflictException(String description) {
    super(description);
  }
}
