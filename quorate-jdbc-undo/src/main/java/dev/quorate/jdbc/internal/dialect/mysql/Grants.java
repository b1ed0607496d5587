package dev.quorate.jdbc.internal.dialect.mysql;

import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The privileges of a session's account and active roles. */
final class Grants {
  /** Those of the servers, and those that Aiven and HeatWave add. */
  static final Set<String> SYSTEM_SCHEMAS =
      Set.of(
          "information_schema",
          "performance_schema",
          "mysql",
          "sys",
          "metrics_user_telegraf",
          "mysql_audit",
          "mysql_option");

  private static final String NAME = "(\\*|`(?:[^`]|``)+`|\"(?:[^\"]|\"\")+\"|[\\w$]+)";
  private static final Pattern LINE =
      Pattern.compile("(GRANT|REVOKE) (.+?) ON " + NAME + "\\." + NAME + " (?:TO|FROM) ");

  /** A null schema or table stands for all. A schema without a table is a LIKE pattern. */
  private record Grant(
      boolean isRevoked, String text, @Nullable String schema, @Nullable String table) {
    boolean includesColumnPrivilege(String privilege, String column) {
      Matcher list = Pattern.compile(privilege + " \\((.*?)\\)(,|$)").matcher(text);
      return includesPrivilege(privilege)
          || (list.find()
              && Stream.of(list.group(1).split(", ", -1))
                  .map(Grants::unquoteName)
                  .anyMatch(column::equalsIgnoreCase));
    }

    boolean includesPrivilege(String privilege) {
      List<String> privileges = List.of(text.replaceAll("\\(.*\\)", "()").split(", ", -1));
      return privileges.contains(privilege) || privileges.contains("ALL PRIVILEGES");
    }
  }

  private final List<Grant> grants = new ArrayList<>();

  /** Parses the result of {@code SHOW GRANTS}. */
  Grants(List<String> lines) {
    for (String line : lines) {
      Matcher matcher = LINE.matcher(line);
      if (matcher.lookingAt()) {
        grants.add(
            new Grant(
                matcher.group(1).equals("REVOKE"),
                matcher.group(2),
                unquoteName(matcher.group(3)),
                unquoteName(matcher.group(4))));
      }
    }
  }

  static Grants readGrants(Connection connection) throws SQLException {
    return new Grants(Queries.queryStrings(connection, "SHOW GRANTS"));
  }

  /**
   * Returns whether the account has {@code privilege} on every table of the server. A managed
   * service revokes it on the system schemas, which hold no table of an application.
   */
  boolean hasGlobalPrivilege(String privilege) {
    List<Grant> relevant = grants.stream().filter(row -> row.includesPrivilege(privilege)).toList();
    return relevant.stream().anyMatch(grant -> grant.schema == null)
        && relevant.stream()
            .noneMatch(
                grant -> grant.isRevoked && !SYSTEM_SCHEMAS.contains(String.valueOf(grant.schema)));
  }

  /** A doubt counts as a missing privilege. */
  boolean hasTablePrivilege(String privilege, TableName table) {
    boolean isGranted = false;
    Map<String, Boolean> patterns = new HashMap<>();
    for (Grant grant : grants) {
      boolean isIncluded = grant.includesPrivilege(privilege);
      if (grant.schema == null) {
        isGranted |= isIncluded;
      } else if (grant.table != null) {
        isGranted |= isIncluded && table.equals(new TableName(grant.schema, grant.table));
      } else if (matchesPattern(grant.schema, table.schema())) {
        if (grant.isRevoked && isIncluded) {
          return false;
        } else if (!grant.isRevoked) {
          patterns.merge(grant.schema, isIncluded, Boolean::logicalOr);
        }
      }
    }
    // The server applies only one of the patterns that match.
    return isGranted || (!patterns.isEmpty() && !patterns.containsValue(false));
  }

  /** Returns whether a grant names {@code table} itself. Unlike others, it applies at once. */
  boolean hasGrantOnTable(String privilege, TableName table) {
    return grants.stream()
        .anyMatch(
            grant ->
                grant.includesPrivilege(privilege)
                    && table.schema().equals(grant.schema)
                    && table.name().equals(grant.table));
  }

  /** Returns the {@linkplain TableMetadata#deniedPrivileges privileges} that no grant can give. */
  List<String> listDeniedWritePrivileges(
      TableName table, List<String> columnNames, List<TableName> readTables) {
    List<Grant> matching = listMatchingGrants(table);
    Set<String> denied = new LinkedHashSet<>();
    for (TableName readTable : readTables) {
      if (listMatchingGrants(readTable).stream()
          .noneMatch(grant -> grant.includesPrivilege("SELECT"))) {
        denied.add("SELECT ON " + readTable);
      }
    }
    for (String column : columnNames) {
      if (matching.stream().noneMatch(grant -> grant.includesColumnPrivilege("INSERT", column))) {
        denied.add("INSERT");
      }
      if (matching.stream().noneMatch(grant -> grant.includesColumnPrivilege("UPDATE", column))) {
        denied.add("UPDATE (" + column + ")");
      }
    }
    if (matching.stream().noneMatch(grant -> grant.includesPrivilege("DELETE"))) {
      denied.add("DELETE");
    }
    return List.copyOf(denied);
  }

  private List<Grant> listMatchingGrants(TableName table) {
    String schema = table.schema().toLowerCase(Locale.ROOT);
    return grants.stream()
        .filter(
            grant ->
                !grant.isRevoked
                    && (grant.schema == null
                        || matchesPattern(grant.schema.toLowerCase(Locale.ROOT), schema))
                    && (grant.table == null || grant.table.equalsIgnoreCase(table.name())))
        .toList();
  }

  private static boolean matchesPattern(String pattern, String schema) {
    StringBuilder regex = new StringBuilder();
    for (int index = 0; index < pattern.length(); index++) {
      char character = pattern.charAt(index);
      if (character == '%' || character == '_') {
        regex.append(character == '%' ? ".*" : ".");
      } else {
        index += character == '\\' && index + 1 < pattern.length() ? 1 : 0;
        regex.append(Pattern.quote(pattern.substring(index, index + 1)));
      }
    }
    return schema.matches(regex.toString());
  }

  private static @Nullable String unquoteName(String name) {
    String quote = name.substring(0, 1);
    if (quote.equals("`") || quote.equals("\"")) {
      return name.substring(1, name.length() - 1).replace(quote + quote, quote);
    }
    return name.equals("*") ? null : name;
  }
}
