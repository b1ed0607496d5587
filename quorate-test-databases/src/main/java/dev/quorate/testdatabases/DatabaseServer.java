package dev.quorate.testdatabases;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A database server on a free loopback port, with its data in a temporary directory and a random
 * password. {@link #close} or any exit of the JVM ends it and deletes the directory.
 */
public final class DatabaseServer implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int MAX_START_ATTEMPT_COUNT = 5;
  private static final int LOG_TAIL_LENGTH = 2_000;
  private static final Pattern DATABASE_NAME = Pattern.compile("[a-z][a-z0-9_]{0,62}");

  /**
   * Above the test kit's range and below Linux's ephemeral range, so that neither takes the port
   * during a restart.
   */
  private static final int MIN_PORT = 16_384;

  private static final int MAX_PORT = 20_000;

  /** The servers refuse to run as root. */
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  private static final String UNPRIVILEGED_USER = "nobody";

  private final DatabaseProduct product;
  private final ServerCommands commands;
  private final Path directory;
  private final Path logFile;
  private final Watchdog watchdog;
  private final String password;
  private final List<String> serverOptions;
  private volatile int port;
  private volatile @Nullable Process process;

  /** Changes the files of a server that is not running yet. */
  @FunctionalInterface
  public interface DirectoryAction {
    void runAction(Path dataDirectory) throws IOException, InterruptedException;
  }

  private DatabaseServer(
      DatabaseProduct product, ServerCommands commands, String password, List<String> serverOptions)
      throws IOException {
    this.serverOptions = serverOptions;
    this.product = product;
    this.commands = commands;
    this.password = password;
    directory = Files.createTempDirectory("quorate-database-");
    logFile = directory.resolve("server.log");
    watchdog = new Watchdog(directory, commands.getStopSignal());
  }

  /** Initializes a server and returns once it accepts connections. */
  public static DatabaseServer start(DatabaseProduct product)
      throws IOException, InterruptedException {
    return start(product, List.of());
  }

  /** Like {@link #start(DatabaseProduct)}, with {@code serverOptions} added to the command line. */
  public static DatabaseServer start(DatabaseProduct product, List<String> serverOptions)
      throws IOException, InterruptedException {
    // MySQL's replication accepts 32 characters.
    String password = UUID.randomUUID().toString().replace("-", "");
    return new DatabaseServer(product, Installations.findCommands(product), password, serverOptions)
        .initializeAndStart();
  }

  /** Starts another server on a copy of the data directory, like one from a disk snapshot. */
  public DatabaseServer startCopy(List<String> copyOptions, DirectoryAction preparation)
      throws IOException, InterruptedException {
    DatabaseServer copy = new DatabaseServer(product, commands, password, copyOptions);
    return copy.startAfter(
        dataDirectory -> {
          // Only the files that it writes are needed, and not its command.
          commands.prepareInitialization(copy.directory, password);
          sendSignal("STOP");
          try {
            copy.runCommand(
                List.of(
                    "cp", "-a", directory.resolve("data").toString(), dataDirectory.toString()));
          } finally {
            sendSignal("CONT");
          }
          Files.deleteIfExists(dataDirectory.resolve("postmaster.pid"));

          preparation.runAction(dataDirectory);
        });
  }

  /**
   * Starts PgBouncer for this PostgreSQL server. The transactions of a database's clients share one
   * session, whose search path is {@code schema}.
   */
  public DatabaseServer startPgbouncer(String schema) throws IOException, InterruptedException {
    return startPgbouncer(schema, 1);
  }

  /** Like {@link #startPgbouncer(String)}, with {@code poolSize} sessions per database. */
  public DatabaseServer startPgbouncer(String schema, int poolSize)
      throws IOException, InterruptedException {
    Path binary = Installations.findBinary("pgbouncer", "pgbouncer");
    return new DatabaseServer(
            product,
            new PgbouncerCommands(binary, commands, port, schema, poolSize),
            password,
            List.of())
        .initializeAndStart();
  }

  public DatabaseProduct getProduct() {
    return product;
  }

  public int getPort() {
    return port;
  }

  /** Returns a URL with credentials and a query part, so more options follow an ampersand. */
  public String getJdbcUrl(String database) {
    return commands.getJdbcUrl(port, database, password);
  }

  /** Creates an empty database and returns {@link #getJdbcUrl} for it. */
  public String createDatabase(String name) throws SQLException {
    if (!DATABASE_NAME.matcher(name).matches()) {
      throw new IllegalArgumentException("name must match " + DATABASE_NAME + ": " + name);
    }
    try (Connection connection = connectToSystemDatabase();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE DATABASE " + name);
    }
    return getJdbcUrl(name);
  }

  /** Returns the server's process followed by its descendants, or nothing if it is not running. */
  public List<ProcessHandle> listProcesses() {
    Process current = process;
    return current == null || !current.isAlive()
        ? List.of()
        : Stream.concat(Stream.of(current.toHandle()), current.descendants()).toList();
  }

  /** Sends SIGKILL to every process of the server, as in a crash. */
  public synchronized void kill() {
    if (process != null && process.isAlive()) {
      // A backend that is forked after the listing would survive, and prevent the restart.
      try {
        sendSignal("STOP", List.of(process.toHandle()));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
    listProcesses().forEach(ProcessHandle::destroyForcibly);
    if (process != null) {
      process.onExit().join();
    }
  }

  /** Kills the server if it is running, and returns once it has recovered on the same port. */
  public synchronized void restart() throws IOException, InterruptedException {
    kill();
    launch(false);
  }

  /** Sends {@code signal}, such as {@code STOP} or {@code CONT}, to every process of the server. */
  public synchronized void sendSignal(String signal) throws IOException {
    sendSignal(signal, listProcesses());
  }

  private static void sendSignal(String signal, List<ProcessHandle> processes) throws IOException {
    List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$@\"", "sh", signal));
    processes.forEach(handle -> command.add(Long.toString(handle.pid())));
    // The exit code is ignored because a backend may exit between the listing and the signal.
    new ProcessBuilder(command).redirectError(Redirect.DISCARD).start().onExit().join();
  }

  @Override
  public synchronized void close() {
    watchdog.close();
  }

  private DatabaseServer initializeAndStart() throws IOException, InterruptedException {
    return startAfter(
        dataDirectory -> runCommand(commands.prepareInitialization(directory, password)));
  }

  private DatabaseServer startAfter(DirectoryAction initialization)
      throws IOException, InterruptedException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::close, "quorate-database-shutdown"));
    try {
      initialization.runAction(directory.resolve("data"));
      launch(true);
      return this;
    } catch (IOException | InterruptedException | RuntimeException failure) {
      close();
      throw failure;
    }
  }

  private synchronized void runCommand(List<String> command)
      throws IOException, InterruptedException {
    if (IS_ROOT) {
      var users = directory.getFileSystem().getUserPrincipalLookupService();
      Files.setOwner(directory, users.lookupPrincipalByName(UNPRIVILEGED_USER));
    }
    int exitCode = startProcess(command).waitFor();
    if (exitCode != 0) {
      throw describeFailure(command.get(0) + " exited with code " + exitCode);
    }
  }

  /** Retries an early exit: another process may take the port, or old backends may be exiting. */
  private synchronized void launch(boolean mayChangePort) throws IOException, InterruptedException {
    for (int attempt = 0; attempt < MAX_START_ATTEMPT_COUNT; attempt++) {
      if (mayChangePort) {
        port = findFreePort();
      }
      List<String> command = new ArrayList<>(commands.getServerCommand(directory, port));
      command.addAll(serverOptions);
      if (waitUntilReady(startProcess(command))) {
        return;
      }
    }
    throw describeFailure(product + " exited in " + MAX_START_ATTEMPT_COUNT + " start attempts");
  }

  /** Returns whether the server accepted a connection before it exited. */
  private boolean waitUntilReady(Process server) throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + START_TIMEOUT.toNanos();
    while (server.isAlive()) {
      try {
        connectToSystemDatabase().close();
        return true;
      } catch (SQLException notReady) {
        if (System.nanoTime() - deadlineNs > 0) {
          throw describeFailure(product + " was not ready in " + START_TIMEOUT + ": " + notReady);
        }
        Thread.sleep(POLL_INTERVAL.toMillis());
      }
    }
    return false;
  }

  private Process startProcess(List<String> command) throws IOException {
    List<String> fullCommand = new ArrayList<>();
    if (IS_ROOT) {
      fullCommand.addAll(
          List.of("setpriv", "--reuid=" + UNPRIVILEGED_USER, "--regid=65534", "--clear-groups"));
    }
    fullCommand.addAll(command);
    Process started =
        new ProcessBuilder(fullCommand)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()))
            .start();
    process = started;
    watchdog.watchProcess(started);
    return started;
  }

  private Connection connectToSystemDatabase() throws SQLException {
    return DriverManager.getConnection(getJdbcUrl(commands.getSystemDatabase()));
  }

  private IOException describeFailure(String problem) throws IOException {
    String log = new String(Files.readAllBytes(logFile), StandardCharsets.UTF_8);
    return new IOException(
        problem + ". Its log ends:\n" + log.substring(Math.max(0, log.length() - LOG_TAIL_LENGTH)));
  }

  private static int findFreePort() throws IOException {
    for (int attempt = 1; ; attempt++) {
      int candidate = ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT);
      try (ServerSocket socket = new ServerSocket(candidate, 1, InetAddress.getLoopbackAddress())) {
        return socket.getLocalPort();
      } catch (IOException inUse) {
        if (attempt == MAX_PORT - MIN_PORT) {
          throw inUse;
        }
      }
    }
  }
}
