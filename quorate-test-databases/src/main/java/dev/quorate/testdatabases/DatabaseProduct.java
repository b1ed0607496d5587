package dev.quorate.testdatabases;

/** A database server that {@code scripts/install-databases} installs. */
public enum DatabaseProduct {
  POSTGRESQL,
  MARIADB,
  MYSQL
}
