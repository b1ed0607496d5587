package dev.quorate.testdatabases;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Runs PostgreSQL from {@code binaryDirectory}. */
record PostgresqlCommands(Path binaryDirectory) implements ServerCommands {
  @Override
  public List<String> prepareInitialization(Path directory, String password) throws IOException {
    Path passwordFile = Files.writeString(directory.resolve("password"), password);
    return List.of(
        binaryDirectory.resolve("initdb").toString(),
        "--pgdata=" + directory.resolve("data"),
        "--username=" + USER,
        "--pwfile=" + passwordFile,
        "--auth=password",
        "--encoding=UTF8",
        "--locale=C.UTF-8",
        "--no-sync");
  }

  @Override
  public List<String> getServerCommand(Path directory, int port) {
    return List.of(
        binaryDirectory.resolve("postgres").toString(),
        "-D",
        directory.resolve("data").toString(),
        "--listen_addresses=127.0.0.1",
        "--port=" + port,
        "--unix_socket_directories=",
        "--max_connections=1000",
        "--max_prepared_transactions=1000",
        "--shared_buffers=256MB",
        // Files in the data directory are deleted with it; POSIX segments survive SIGKILL.
        "--dynamic_shared_memory_type=mmap");
  }

  @Override
  public String getStopSignal() {
    return "QUIT"; // SIGKILL would leak the System V segment that guards the data directory.
  }

  @Override
  public String getSystemDatabase() {
    return "postgres";
  }

  @Override
  public String getJdbcUrl(int port, String database, String password) {
    return "jdbc:postgresql://127.0.0.1:%d/%s?user=%s&password=%s&sslmode=disable"
        .formatted(port, database, USER, password);
  }
}
