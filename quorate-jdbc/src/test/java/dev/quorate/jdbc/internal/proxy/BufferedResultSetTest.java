package dev.quorate.jdbc.internal.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.jdbc.internal.session.BufferedRows;
import dev.quorate.jdbc.internal.session.BufferedRows.Cell;
import dev.quorate.jdbc.internal.session.BufferedRows.ColumnDescription;
import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class BufferedResultSetTest {
  @Test
  void numberConvertsToEveryTypeThatHoldsIt() throws SQLException {
    ResultSet row = openRow(new BigDecimal("3000000000.00"), "3000000000.00");

    assertThat(row.getLong("VALUE")).isEqualTo(3_000_000_000L);
    assertThat(row.getObject(1, Double.class)).isEqualTo(3e9);
    assertThat(row.getString(1)).isEqualTo("3000000000.00");
    assertThat(row.getBoolean(1)).isTrue();
    assertThatThrownBy(() -> row.getInt(1)).isInstanceOf(SQLDataException.class);
  }

  @Test
  void nullReadsAsZeroAndIsReported() throws SQLException {
    ResultSet row = openRow(null, null);

    assertThat(row.getInt(1)).isZero();
    assertThat(row.wasNull()).isTrue();
    assertThat(row.getObject(1, UUID.class)).isNull();
  }

  @Test
  void timestampsKeepTheirPrecisionAndInstant() throws SQLException {
    Instant instant = Instant.parse("2027-03-14T02:30:00.123456Z");
    ResultSet zoned = openRow(Timestamp.from(instant), "2027-03-14 11:30:00.123456+09");
    ResultSet text = openRow("2027-03-14 02:30:00.123456", "2027-03-14 02:30:00.123456");

    assertThat(zoned.getObject(1, OffsetDateTime.class).toInstant()).isEqualTo(instant);
    assertThat(text.getObject(1, LocalDateTime.class)).isEqualTo("2027-03-14T02:30:00.123456");
  }

  @Test
  void readOutsideRowsOrColumnsFails() throws SQLException {
    ResultSet row = openRow(1L, "1");

    assertThatThrownBy(() -> row.getLong(2)).hasMessage("The result set has no column 2");
    assertThat(row.next()).isFalse();
    assertThatThrownBy(() -> row.getLong(1)).hasMessageContaining("not on a row");
  }

  private static ResultSet openRow(Object value, String text) throws SQLException {
    BufferedRows rows =
        new BufferedRows(
            List.of(new ColumnDescription("value", Types.OTHER, "", 0, 0)),
            List.of(List.of(new Cell(value, text))));
    ResultSet resultSet = new BufferedResultSet(rows, null).createProxy(ResultSet.class);
    assertThat(resultSet.next()).isTrue();
    return resultSet;
  }
}
