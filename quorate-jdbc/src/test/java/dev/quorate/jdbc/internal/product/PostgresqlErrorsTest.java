package dev.quorate.jdbc.internal.product;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.BatchUpdateException;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

final class PostgresqlErrorsTest {
  @Test
  void translatedErrorsAreRecognized() {
    SQLException failure =
        createFailure(
            "0A000", "RevalidateCachedQuery", "gecachter Plan darf den Ergebnistyp nicht ändern");

    assertThat(PostgresqlErrors.isChangedResultType(failure)).isTrue();
    assertThat(PostgresqlErrors.isChangedResultType(new BatchUpdateException(failure))).isTrue();
    assertThat(
            PostgresqlErrors.isUndefinedSequenceValue(
                createFailure("55000", "lastval", "noch nicht definiert")))
        .isTrue();
  }

  @Test
  void textOfAnotherErrorIsIgnored() {
    assertThat(
            PostgresqlErrors.isChangedResultType(
                createFailure("0A000", "exec_stmt_raise", "cached plan")))
        .isFalse();
    assertThat(PostgresqlErrors.isUndefinedSequenceValue(new SQLException("lastval", "55000")))
        .isFalse();
  }

  private static SQLException createFailure(String state, String routine, String message) {
    return new PSQLException(
        new ServerErrorMessage(String.join("\0", "C" + state, "R" + routine, "M" + message, "")));
  }
}
