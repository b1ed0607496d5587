package dev.quorate.testdatabases;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Finds server binaries where {@code scripts/install-databases} and system packages put them. */
final class Installations {
  private static final Path DEBIAN_POSTGRESQL_DIRECTORY = Path.of("/usr/lib/postgresql");

  private Installations() {}

  static ServerCommands findCommands(DatabaseProduct product) throws IOException {
    Path binary = findServerBinary(product);
    Path binaryDirectory = binary.resolveSibling(".").normalize();
    return product == DatabaseProduct.POSTGRESQL
        ? new PostgresqlCommands(binaryDirectory)
        : new MysqlCommands(product, binaryDirectory.resolve("..").normalize(), binary);
  }

  private static Path findServerBinary(DatabaseProduct product) throws IOException {
    String binaryName =
        switch (product) {
          case POSTGRESQL -> "postgres";
          case MARIADB -> "mariadbd";
          case MYSQL -> "mysqld";
        };
    return findBinary(product.name().toLowerCase(Locale.ROOT), binaryName);
  }

  static Path findBinary(String productName, String binaryName) throws IOException {
    List<Path> directories = listSearchDirectories(productName);
    for (Path directory : directories) {
      Path binary = directory.resolve(binaryName);
      // MariaDB installs mysqld as a symbolic link to mariadbd, which is not a MySQL server.
      if (Files.isExecutable(binary) && binary.toRealPath().endsWith(binaryName)) {
        return binary.toRealPath();
      }
    }
    throw new IOException(
        "%s was not found in %s. Run `scripts/install-databases %s`."
            .formatted(binaryName, directories, productName));
  }

  private static List<Path> listSearchDirectories(String productName) throws IOException {
    List<Path> directories = new ArrayList<>();
    Path userDirectory = Path.of(System.getProperty("user.home"), ".cache/quorate/databases");
    for (Path root : List.of(userDirectory, Path.of("/opt/quorate/databases"))) {
      directories.add(root.resolve(productName).resolve("bin"));
      directories.add(root.resolve(productName).resolve("sbin"));
    }
    if (Files.isDirectory(DEBIAN_POSTGRESQL_DIRECTORY)) {
      try (Stream<Path> versions = Files.list(DEBIAN_POSTGRESQL_DIRECTORY)) {
        versions.sorted(Comparator.reverseOrder()).forEach(v -> directories.add(v.resolve("bin")));
      }
    }
    directories.add(Path.of("/usr/sbin"));
    Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
        .filter(entry -> !entry.isEmpty())
        .forEach(entry -> directories.add(Path.of(entry)));
    return directories;
  }
}
