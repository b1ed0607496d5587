import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The child processes of a run, each with a log in the output directory. */
final class Processes {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  record Child(Process process, Path logFile) {
    /** Returns the first group of {@code regex} once the log contains it. */
    String waitForLog(String regex) throws Exception {
      Pattern pattern = Pattern.compile(regex);
      waitUntil(regex, () -> !process.isAlive() || pattern.matcher(readLog()).find());
      Matcher matcher = pattern.matcher(readLog());
      if (!matcher.find()) {
        throw new IOException("The process has exited without " + regex + " in " + logFile);
      }
      return matcher.group(1);
    }

    String readLog() throws IOException {
      return Files.readString(logFile);
    }

    /** Sends SIGTERM and waits. */
    void stopProcess() throws InterruptedException {
      process.destroy();
      process.waitFor();
    }
  }

  private final Path directory;
  private final List<Process> processes = new CopyOnWriteArrayList<>();

  Processes(Path directory) {
    this.directory = directory;
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> processes.forEach(Process::destroyForcibly)));
  }

  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.call()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException("Timed out after " + TIMEOUT.toSeconds() + " s: " + description);
      }
      Thread.sleep(100);
    }
  }

  synchronized Child startProcess(String name, List<String> command) throws IOException {
    Path logFile = directory.resolve("%03d-%s.log".formatted(processes.size(), name));
    ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().put("QUORATE_CONFIG", "cluster/operator.toml");
    processes.add(builder.redirectErrorStream(true).redirectOutput(logFile.toFile()).start());
    return new Child(processes.getLast(), logFile);
  }

  Child startQuorate(Path checkout, String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(checkout.resolve("bin/quorate").toString()));
    command.addAll(List.of(arguments));
    return startProcess(arguments[0], command);
  }

  /** Returns the output of the command, and throws unless it succeeds. */
  String runQuorate(Path checkout, String... arguments) throws Exception {
    Child child = startQuorate(checkout, arguments);
    if (child.process().waitFor() != 0) {
      throw new IOException("quorate " + arguments[0] + " has failed: " + child.readLog());
    }
    return child.readLog();
  }
}
