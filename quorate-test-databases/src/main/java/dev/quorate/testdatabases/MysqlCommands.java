package dev.quorate.testdatabases;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs MariaDB or MySQL from the installation in {@code baseDirectory}. */
record MysqlCommands(DatabaseProduct product, Path baseDirectory, Path serverBinary)
    implements ServerCommands {
  private static final String INIT_FILE = "init.sql";

  @Override
  public List<String> prepareInitialization(Path directory, String password) throws IOException {
    Files.writeString(
        directory.resolve(INIT_FILE),
        """
        CREATE USER IF NOT EXISTS '%1$s'@'127.0.0.1' IDENTIFIED BY '%2$s';
        GRANT ALL ON *.* TO '%1$s'@'127.0.0.1' WITH GRANT OPTION;
        """
            .formatted(USER, password));
    return product == DatabaseProduct.MARIADB
        ? buildCommand(baseDirectory.resolve("bin/mariadb-install-db"), directory, "--skip-test-db")
        : buildCommand(serverBinary, directory, "--initialize");
  }

  @Override
  public List<String> getServerCommand(Path directory, int port) {
    return buildCommand(
        serverBinary,
        directory,
        "--bind-address=127.0.0.1",
        "--port=" + port,
        "--socket=" + directory.resolve("server.sock"),
        "--init-file=" + directory.resolve(INIT_FILE),
        "--max-connections=1000",
        "--max-allowed-packet=64M",
        "--character-set-server=utf8mb4",
        "--innodb-buffer-pool-size=256M",
        "--skip-log-bin",
        "--loose-mysqlx=OFF");
  }

  @Override
  public String getStopSignal() {
    return "KILL";
  }

  @Override
  public String getSystemDatabase() {
    return "mysql";
  }

  @Override
  public String getJdbcUrl(int port, String database, String password) {
    return "jdbc:mariadb://127.0.0.1:%d/%s?user=%s&password=%s&allowPublicKeyRetrieval=true"
        .formatted(port, database, USER, password);
  }

  private List<String> buildCommand(Path binary, Path directory, String... options) {
    List<String> command = new ArrayList<>();
    command.add(binary.toString());
    command.add("--no-defaults");
    command.add("--basedir=" + baseDirectory);
    command.add("--datadir=" + directory.resolve("data"));
    command.add("--tmpdir=" + directory);
    command.add("--skip-name-resolve");
    command.addAll(List.of(options));
    return command;
  }
}
