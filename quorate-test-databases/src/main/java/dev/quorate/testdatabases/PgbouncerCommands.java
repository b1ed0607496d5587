package dev.quorate.testdatabases;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Runs PgBouncer in transaction mode, with {@code poolSize} sessions per database. */
record PgbouncerCommands(
    Path binary, ServerCommands server, int serverPort, String schema, int poolSize)
    implements ServerCommands {
  private static final String USERS_FILE = "users.txt";

  @Override
  public List<String> prepareInitialization(Path directory, String password) throws IOException {
    Files.writeString(directory.resolve(USERS_FILE), "\"%s\" \"%s\"\n".formatted(USER, password));
    return List.of(binary.toString(), "--version");
  }

  /** PgBouncer takes its port only from a file. */
  @Override
  public List<String> getServerCommand(Path directory, int port) throws IOException {
    String configuration =
        """
        [databases]
        * = host=127.0.0.1 port=%d connect_query='SET search_path = %s'
        [pgbouncer]
        listen_addr = 127.0.0.1
        listen_port = %d
        unix_socket_dir =
        auth_type = plain
        auth_file = %s
        pool_mode = transaction
        default_pool_size = %d
        max_client_conn = 500
        ignore_startup_parameters = extra_float_digits
        """
            .formatted(serverPort, schema, port, directory.resolve(USERS_FILE), poolSize);
    Path file = Files.writeString(directory.resolve("pgbouncer.ini"), configuration);
    return List.of(binary.toString(), file.toString());
  }

  @Override
  public String getStopSignal() {
    return "KILL";
  }

  @Override
  public String getSystemDatabase() {
    return server.getSystemDatabase();
  }

  @Override
  public String getJdbcUrl(int port, String database, String password) {
    return server.getJdbcUrl(port, database, password) + "&prepareThreshold=0";
  }
}
