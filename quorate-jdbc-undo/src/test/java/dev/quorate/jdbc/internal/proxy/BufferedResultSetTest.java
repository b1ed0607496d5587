package dev.quorate.jdbc.internal.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.jdbc.internal.session.BufferedRows;
import dev.quorate.jdbc.internal.session.BufferedRows.Cell;
import dev.quorate.jdbc.internal.session.BufferedRows.ColumnDescription;
import dev.quorate.jdbc.internal.transaction.ReceivedColumns;
import java.math.BigInteger;
import java.sql.ResultSet;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class BufferedResultSetTest {
  @Test
  void numberConvertsToEveryTypeThatHoldsIt() throws SQLException {
    ResultSet row = openRow(BigInteger.valueOf(3_000_000_000L), "3000000000");

    assertThat(row.getLong("VALUE")).isEqualTo(3_000_000_000L);
    assertThat(row.getBigDecimal(1)).isEqualTo("3000000000");
    assertThat(row.getString(1)).isEqualTo("3000000000");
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
    ResultSet resultSet =
        new BufferedResultSet(rows, null, null, new ReceivedColumns()).createProxy(ResultSet.class);
    assertThat(resultSet.next()).isTrue();
    return resultSet;
  }
}
