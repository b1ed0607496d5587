package dev.quorate.testdatabases;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The command lines and URLs of one {@link DatabaseProduct}. */
sealed interface ServerCommands permits PostgresqlCommands, MysqlCommands, PgbouncerCommands {
  String USER = "quorate";

  /**
   * Returns the command that creates the data directory, after writing the files that it needs.
   * {@link #USER} becomes a superuser with {@code password}.
   */
  List<String> prepareInitialization(Path directory, String password) throws IOException;

  /** Returns the command that runs the server in the foreground, with durable commits. */
  List<String> getServerCommand(Path directory, int port) throws IOException;

  /** Returns the signal that ends the server at once without leaking kernel resources. */
  String getStopSignal();

  /** Returns a database that exists after initialization. */
  String getSystemDatabase();

  String getJdbcUrl(int port, String database, String password);
}
