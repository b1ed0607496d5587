package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.postgresql.PostgresqlTimeZone;
import dev.quorate.jdbc.internal.dialect.support.UnixTimes;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.undo.Counters;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the writes of phase two the time zone of the application's pool, in which MariaDB and MySQL
 * evaluate generated columns, constraints, triggers and {@code ON UPDATE}. Otherwise the session is
 * in UTC, where each TIMESTAMP has exactly one local time. On PostgreSQL, it applies the zone in
 * which the branch has evaluated its checks.
 */
final class WriteTimeZone implements AutoCloseable {
  static final String UTC = "+00:00";
  private static final int MAX_TIMES_PER_QUERY = 200;

  private final Session session;
  private final @Nullable String timeZone;
  private final String previousZone;

  /** Without a {@code recordedZone}, it uses the zone of this data source's pool. */
  WriteTimeZone(Session session, @Nullable String recordedZone) throws SQLException {
    this.session = session;
    String zone = recordedZone == null ? session.getDialect().getWriteTimeZone() : recordedZone;
    previousZone =
        zone != null && isPostgresql(session)
            ? PostgresqlTimeZone.readTimeZone(session.getConnectionForSettings())
            : UTC;
    timeZone = previousZone.equals(zone) ? null : zone;
    if (timeZone != null) {
      setTimeZone(session, timeZone);
    }
  }

  static void setTimeZone(Session session, String timeZone) throws SQLException {
    session.executeSql(
        isPostgresql(session) ? "SELECT set_config('TimeZone', ?, true)" : "SET time_zone = ?",
        timeZone);
  }

  private static boolean isPostgresql(Session session) {
    return session.getDialect().getConstraintControl() == ConstraintControl.POSTGRESQL;
  }

  /** Returns {@code statements}, in which each operation with an ambiguous time runs in UTC. */
  List<List<RowOperation>> wrapAmbiguousOperations(List<List<RowOperation>> statements)
      throws SQLException {
    String zone = timeZone;
    if (zone == null || isPostgresql(session)) {
      return statements;
    }
    Set<Long> ambiguousTimes =
        findAmbiguousTimes(
            statements.stream()
                .flatMap(List::stream)
                .flatMap(WriteTimeZone::streamUnixTimes)
                .distinct()
                .toList());
    return statements.stream()
        .map(
            operations ->
                operations.stream()
                    .map(
                        each ->
                            streamUnixTimes(each).anyMatch(ambiguousTimes::contains)
                                ? new RowOperation.InUtc(each, zone)
                                : each)
                    .toList())
        .toList();
  }

  @Override
  public void close() throws SQLException {
    if (timeZone != null) {
      setTimeZone(session, previousZone);
    }
  }

  private Set<Long> findAmbiguousTimes(List<Long> unixTimes) throws SQLException {
    Set<Long> ambiguousTimes = new HashSet<>();
    for (int start = 0; start < unixTimes.size(); start += MAX_TIMES_PER_QUERY) {
      String source =
          unixTimes.stream()
              .skip(start)
              .limit(MAX_TIMES_PER_QUERY)
              .map(time -> "SELECT " + time + " AS unix_time")
              .collect(Collectors.joining(" UNION ALL "));
      ambiguousTimes.addAll(
          Queries.queryRows(
              session.getConnection(),
              "SELECT unix_time FROM ("
                  + source
                  + ") AS t WHERE "
                  + UnixTimes.formatAmbiguity("unix_time"),
              row -> row.getLong(1)));
    }
    return ambiguousTimes;
  }

  /** Returns the operation's TIMESTAMP values, truncated to seconds. */
  private static Stream<Long> streamUnixTimes(RowOperation operation) {
    Table table = operation.table();
    Tuple image =
        operation instanceof RowOperation.KeylessDelete
            ? operation.key()
            : table.createKeyImage(operation.key());
    return IntStream.range(0, table.getColumnCount())
        .filter(index -> table.getColumn(index).hasTrait(Column.Trait.TIMESTAMP))
        .boxed()
        .flatMap(
            index ->
                Stream.ofNullable(
                    Counters.toDecimal(
                        operation.values().getOrDefault(index, image.getValue(index)))))
        .map(BigDecimal::longValue);
  }
}
