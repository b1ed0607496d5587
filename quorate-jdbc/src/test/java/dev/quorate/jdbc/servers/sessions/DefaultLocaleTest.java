package dev.quorate.jdbc.servers.sessions;

import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.util.Locale;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The wrapper's SQL does not depend on the JVM's locale. */
@Isolated
final class DefaultLocaleTest {
  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
  void writeIsUndoneInLocaleWithOtherDigits(Engine engine) throws Exception {
    ScratchDatabase database = new ScratchDatabase(engine);
    database.execute(
        "CREATE TABLE account (id INT PRIMARY KEY, balance DECIMAL(9, 2))",
        "INSERT INTO account VALUES (1, 100)");
    Locale previous = Locale.getDefault(Locale.Category.FORMAT);
    Locale.setDefault(Locale.Category.FORMAT, Locale.forLanguageTag("ar-EG"));
    try (WrappedDatabase wrapped =
        new WrappedDatabase(database, pool -> {}, DataSourceOptions.builder())) {
      wrapped.assertUndone("account", "UPDATE account SET balance = 70", "DELETE FROM account");
    } finally {
      Locale.setDefault(Locale.Category.FORMAT, previous);
    }
  }
}
