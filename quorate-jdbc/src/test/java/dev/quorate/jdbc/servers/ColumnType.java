package dev.quorate.jdbc.servers;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * A column type with SQL values that are hard to restore, from the {@code *-types.txt} resources.
 *
 * @param canBeKey whether the type can be a primary key; if so, no two values are equal
 */
public record ColumnType(String definition, boolean canBeKey, List<String> values) {
  private static final String KEY_PREFIX = "key ";

  /** Returns the types of {@code database}, after it has created the user-defined ones. */
  public static List<ColumnType> installTypes(ScratchDatabase database)
      throws IOException, SQLException {
    Engine engine = database.getEngine();
    if (engine == Engine.POSTGRESQL) {
      database.execute(
          "CREATE EXTENSION IF NOT EXISTS citext SCHEMA public",
          "CREATE TYPE mood AS ENUM ('sad', 'so so')",
          "CREATE DOMAIN positive_amount AS numeric(8, 2) CHECK (VALUE > 0)",
          "CREATE DOMAIN short_code AS varchar(3)",
          "CREATE TYPE parcel_stop AS (depot text, arrived_at timestamptz)",
          "CREATE COLLATION ignore_case"
              + " (provider = icu, locale = 'und-u-ks-level2', deterministic = false)");
    }
    List<ColumnType> types = readTypes(engine.getDialectName());
    if (engine.isMysqlFamily()) {
      types.addAll(readTypes("mysql-family"));
    }
    if (engine == Engine.MYSQL_WITH_MARIADB_DRIVER) {
      types.removeIf(ColumnType::isVector); // The driver cannot read it.
    }
    return types;
  }

  public boolean isVector() {
    return definition.startsWith("vector");
  }

  private static List<ColumnType> readTypes(String resourcePrefix) throws IOException {
    List<ColumnType> types = new ArrayList<>();
    for (String line : TestResources.readLines(resourcePrefix + "-types.txt")) {
      if (line.startsWith(" ")) {
        types.get(types.size() - 1).values().add(line.strip());
      } else {
        boolean canBeKey = line.startsWith(KEY_PREFIX);
        String definition = canBeKey ? line.substring(KEY_PREFIX.length()) : line;
        types.add(new ColumnType(definition, canBeKey, new ArrayList<>()));
      }
    }
    return types;
  }
}
