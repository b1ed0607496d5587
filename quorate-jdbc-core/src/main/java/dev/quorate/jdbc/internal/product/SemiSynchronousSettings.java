package dev.quorate.jdbc.internal.product;

import java.math.BigInteger;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The settings of a primary whose semi-synchronous replication is enabled. See
 * journal/decisions/jdbc/semi-synchronous-replication.md.
 *
 * @param prefix of the variables, which MariaDB and MySQL's two plugins spell differently
 * @param replicaTerm the word for a replica in those names
 */
record SemiSynchronousSettings(Map<String, String> variables, String prefix, String replicaTerm) {
  /** Almost 25 days. */
  private static final BigInteger MIN_TIMEOUT_MS = BigInteger.valueOf(Integer.MAX_VALUE);

  /** Returns nothing unless semi-synchronous replication and the binary log are enabled. */
  static Optional<SemiSynchronousSettings> readSettings(Connection connection) throws SQLException {
    Map<String, String> variables =
        Queries.queryRows(
                connection,
                "SHOW GLOBAL VARIABLES WHERE variable_name LIKE 'rpl_semi_sync%' OR variable_name = 'log_bin'",
                row -> Map.entry(row.getString(1), String.valueOf(row.getString(2))))
            .stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    for (SemiSynchronousSettings settings :
        List.of(
            new SemiSynchronousSettings(variables, "rpl_semi_sync_source_", "replica"),
            new SemiSynchronousSettings(variables, "rpl_semi_sync_master_", "slave"))) {
      if ("ON".equals(variables.get("log_bin")) && settings.hasValue("enabled", "ON")) {
        return Optional.of(settings);
      }
    }
    return Optional.empty();
  }

  /** Describes the settings that let the primary expose a commit that no replica has. */
  Optional<String> findFailoverRisk() {
    List<String> assignments = new ArrayList<>();
    if (new BigInteger(variables.getOrDefault(prefix + "timeout", "0")).compareTo(MIN_TIMEOUT_MS)
        < 0) {
      assignments.add(prefix + "timeout = 4294967295");
    }
    if (!hasValue("wait_no_" + replicaTerm, "ON")) {
      assignments.add(prefix + "wait_no_" + replicaTerm + " = ON");
    }
    if (!hasValue("wait_point", "AFTER_SYNC")) {
      assignments.add(prefix + "wait_point = AFTER_SYNC");
    }
    return assignments.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "semi-synchronous replication accepts commits that no replica has, unless "
                + String.join(" and ", assignments));
  }

  private boolean hasValue(String suffix, String expectedValue) {
    return expectedValue.equals(variables.get(prefix + suffix));
  }
}
