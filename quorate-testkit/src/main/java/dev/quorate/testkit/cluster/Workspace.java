package dev.quorate.testkit.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A directory and the processes that use it. Closing it, which Ctrl-C and SIGTERM also do, kills
 * the processes and then deletes what is temporary.
 */
public final class Workspace implements AutoCloseable {
  private static volatile boolean isJvmExiting;

  private final Path directory;
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final boolean isTemporary;
  private volatile boolean isRetainedForDiagnosis;
  private volatile boolean isClosed;

  private Workspace(Path directory, boolean isTemporary) {
    this.directory = directory.toAbsolutePath().normalize();
    this.isTemporary = isTemporary;
    Runtime.getRuntime().addShutdownHook(new Thread(this::closeAtExit, "workspace-cleanup"));
  }

  /** Uses {@code directory} and retains it or, if it is null, a temporary directory. */
  public static Workspace open(@Nullable Path directory) throws IOException {
    return directory == null
        ? new Workspace(Files.createTempDirectory("quorate-"), true)
        : new Workspace(Directories.createTree(directory), false);
  }

  public Path getDirectory() {
    return directory;
  }

  public Path getLogDirectory() {
    return Directories.createTree(directory.resolve("logs"));
  }

  /** Closes {@code resource} with the workspace, before those added earlier; returns it. */
  public synchronized <T extends AutoCloseable> T addResource(T resource) {
    resources.add(resource);
    if (isClosed) {
      closeResources();
    }
    return resource;
  }

  /** Retains a temporary directory for diagnosis, unless the workspace is closed already. */
  public synchronized void retainDirectory() {
    isRetainedForDiagnosis = true;
  }

  public boolean isRetainedForDiagnosis() {
    return isRetainedForDiagnosis;
  }

  /** Returns whether the exit of the JVM has begun to close workspaces. */
  public static boolean isJvmExiting() {
    return isJvmExiting;
  }

  /**
   * Returns whether the workspace is closed, after which failures of its processes are expected.
   */
  public boolean isClosed() {
    return isClosed;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    closeResources();
    if (isTemporary && !isRetainedForDiagnosis) {
      Directories.deleteTree(directory);
    }
  }

  private void closeAtExit() {
    isJvmExiting = true;
    close();
  }

  private void closeResources() {
    while (!resources.isEmpty()) {
      try {
        resources.removeLast().close();
      } catch (Exception e) {
        LoggerFactory.getLogger(Workspace.class)
            .warn("Cannot release a resource in {}", directory, e);
      }
    }
  }
}
