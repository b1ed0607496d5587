package dev.quorate.jdbc.internal.phasetwo;

import java.sql.SQLException;

/** An order cannot be applied without an operator's decision. The message is for the operator. */
final class UndoConflictException extends SQLException {
  private static final long serialVersionUID = 1;

  private final long fingerprint;

  UndoConflictException(String description) {
    this(description, 0);
  }

  /** {@code fingerprint} identifies the state of the conflicting rows. */
  UndoConflictException(String description, long fingerprint) {
    super(description);
    this.fingerprint = fingerprint;
  }

  long getFingerprint() {
    return fingerprint;
  }
}
