package dev.quorate.jdbc.servers.drivers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import java.io.StringWriter;
import java.sql.Connection;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;

/** pgJDBC's own API on a wrapped connection. */
@EnumSource(value = Engine.class, names = "POSTGRESQL")
final class UnwrappedCopyTest extends EngineTest {
  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions().setLockWaitTimeout(Duration.ofMillis(100));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void exportHasNoUndoneValue() throws Exception {
    createStock();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "UPDATE stock SET quantity = 99 WHERE id = 1");
    StringWriter output = new StringWriter();

    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      PGConnection driverConnection = connection.unwrap(PGConnection.class);
      var unused =
          catchThrowable(
              () -> driverConnection.getCopyAPI().copyOut("COPY stock TO STDOUT", output));
    }
    wrapped.rollBack(transaction);

    assertThat(output.toString()).doesNotContain("99");
  }
}
