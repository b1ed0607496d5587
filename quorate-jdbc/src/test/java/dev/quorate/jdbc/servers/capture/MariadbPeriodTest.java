package dev.quorate.jdbc.servers.capture;

import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;

/** No lock covers the values that overlap a freed period. */
@EnumSource(value = Engine.class, names = "MARIADB")
final class MariadbPeriodTest extends EngineTest {
  @Test
  void keyWithoutOverlapsIsRefused() throws SQLException {
    database.execute(
        "CREATE TABLE booking (id INT PRIMARY KEY, room INT, arrival DATE, departure DATE, PERIOD FOR stay (arrival, departure))",
        "INSERT INTO booking VALUES (1, 1, '2024-01-01', '2024-01-10')");
    String delete = "DELETE FROM booking WHERE id = 1";
    wrapped.assertUndone("booking", delete);
    database.execute("ALTER TABLE booking ADD UNIQUE (room, stay WITHOUT OVERLAPS)");
    wrapped.assertRefused("booking", delete, "WITHOUT OVERLAPS");
  }
}
