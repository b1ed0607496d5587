package dev.quorate.testkit.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A child process under a stable name, across kills and restarts. It is thread-safe.
 *
 * @param <C> the interface that the child serves
 */
public final class ManagedProcess<C> implements AutoCloseable {
  private static final String PEAK_RSS_FIELD = "VmHWM:";
  private static final String RSS_FIELD = "VmRSS:";

  /**
   * The resource usage of a process.
   *
   * @param cpuTimeUs user and system time of all incarnations
   * @param rssBytes 0 while it is not running, and on systems without {@code /proc}
   * @param peakRssBytes the highest of all incarnations
   */
  public record Usage(long cpuTimeUs, long rssBytes, long peakRssBytes) {}

  private final String name;
  private final Class<?> mainClass;
  private final Class<C> controlType;
  private final List<String> jvmOptions;
  private final Path logFile;

  private @Nullable ChildProcess<C> child;
  private @Nullable String unexpectedExit;
  private int reservedProcessorCount;
  private boolean isClosed;
  private long previousCpuTimeUs;
  private long currentCpuTimeUs;
  private long peakRssBytes;

  /** Does not start the process. Its log is {@code logDirectory/name.log}. */
  public ManagedProcess(
      String name,
      Class<?> mainClass,
      Class<C> controlType,
      List<String> jvmOptions,
      Path logDirectory) {
    this.name = name;
    this.mainClass = mainClass;
    this.controlType = controlType;
    this.jvmOptions = List.copyOf(jvmOptions);
    this.logFile = logDirectory.resolve(name + ".log");
  }

  public String getName() {
    return name;
  }

  /** Keeps later incarnations off the first {@code count} processors of the run, on Linux. */
  public synchronized void reserveProcessors(int count) {
    reservedProcessorCount = count;
  }

  /** Starts a new incarnation, after killing the current one if there is one. */
  public synchronized C startProcess() {
    if (isClosed) {
      throw new ProcessException(name + " is closed");
    }
    killProcess();
    child =
        ChildProcess.start(
            name, mainClass, controlType, jvmOptions, reservedProcessorCount, logFile);
    return child.getControl();
  }

  /** Returns the control interface, or throws {@link ProcessException} if the process is killed. */
  public C getControl() {
    return findControl().orElseThrow(() -> new ProcessException(name + " is not running"));
  }

  /** Returns the control interface, unless the process is killed. */
  public synchronized Optional<C> findControl() {
    return Optional.ofNullable(child).map(ChildProcess::getControl);
  }

  /** Returns the process id, if the process is alive. */
  public synchronized Optional<Long> findPid() {
    return Optional.ofNullable(child)
        .map(ChildProcess::getHandle)
        .filter(ProcessHandle::isAlive)
        .map(ProcessHandle::pid);
  }

  /** Sends SIGKILL and waits for the exit. Does nothing if the process is killed already. */
  public synchronized void killProcess() {
    if (child != null) {
      unexpectedExit = findUnexpectedExit().orElse(null);
      previousCpuTimeUs = measureUsage().cpuTimeUs();
      currentCpuTimeUs = 0;
      child.killProcess();
      child = null;
    }
  }

  /** Sends SIGSTOP or SIGCONT, unless the process is killed. */
  public synchronized void setPaused(boolean isPaused) {
    if (child != null) {
      child.sendSignal(isPaused ? "STOP" : "CONT");
    }
  }

  /** Describes the first exit that {@link #killProcess} did not cause. */
  public synchronized Optional<String> findUnexpectedExit() {
    if (unexpectedExit == null && child != null && !child.getHandle().isAlive()) {
      unexpectedExit = child.describeExit();
    }
    return Optional.ofNullable(unexpectedExit);
  }

  /** Measures from outside the process, so it works while the process is paused. */
  public synchronized Usage measureUsage() {
    long rssBytes = 0;
    if (child != null) {
      ProcessHandle handle = child.getHandle();
      currentCpuTimeUs =
          Math.max(
              currentCpuTimeUs,
              handle.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1_000);
      List<String> status = readStatus(handle.pid());
      rssBytes = parseSizeBytes(status, RSS_FIELD);
      // Sandboxed kernels omit the high-water mark.
      peakRssBytes =
          Math.max(Math.max(peakRssBytes, rssBytes), parseSizeBytes(status, PEAK_RSS_FIELD));
    }
    return new Usage(previousCpuTimeUs + currentCpuTimeUs, rssBytes, peakRssBytes);
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    killProcess();
  }

  private static List<String> readStatus(long pid) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(pid), "status"));
    } catch (IOException e) {
      return List.of();
    }
  }

  private static long parseSizeBytes(List<String> status, String field) {
    return status.stream()
        .filter(line -> line.startsWith(field))
        .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("[^0-9]", "")))
        .sum();
  }
}
