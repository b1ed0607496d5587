package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.FailureKind;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A step whose result is an error, which a replay must give again. */
record FailedStep(Step step, SQLException failure) implements Step {
  /** Cardinality, data, constraint and view check errors, and those that stored code raises. */
  private static final Set<String> DATA_ERROR_CLASSES = Set.of("21", "22", "23", "44", "45", "P0");

  /** Returns whether {@code failure} reveals something about the rows of the database. */
  static boolean dependsOnRows(SQLException failure, Dialect dialect) {
    FailureKind kind = dialect.classifyFailure(failure);
    String state = String.valueOf(failure.getSQLState());
    return kind == FailureKind.DUPLICATE_KEY
        || kind == FailureKind.CONSTRAINT
        || DATA_ERROR_CLASSES.stream().anyMatch(state::startsWith);
  }

  /** Adds what the error reveals to the step's read; {@code previous} is the run before. */
  void recordRead(Capture capture, @Nullable FailedStep previous) throws SQLException {
    RecordedRead read = step.getRead();
    if (read != null && dependsOnRows(failure, capture.getSession().getDialect())) {
      read.addConstraintKeys(capture);
      if (previous != null && previous.hasSameError(failure)) {
        read.keepValidation();
      }
    }
  }

  @Override
  public Access getAccess() {
    return step.getAccess();
  }

  @Override
  public @Nullable RecordedRead getRead() {
    return step.getRead();
  }

  @Override
  public void execute(Capture capture) throws SQLException {
    step.execute(capture);
  }

  @Override
  public boolean replay(Capture capture) throws SQLException {
    try {
      execute(capture);
      return false;
    } catch (SQLException repeated) {
      if (!hasSameError(repeated)) {
        throw repeated;
      }
      if (!(repeated instanceof SQLFeatureNotSupportedException)) {
        capture.getSession().getWriteCounter().stopCounting();
      }
      recordRead(capture, this);
      return true;
    }
  }

  private boolean hasSameError(SQLException other) {
    return Objects.equals(failure.getSQLState(), other.getSQLState())
        && failure.getErrorCode() == other.getErrorCode();
  }
}
