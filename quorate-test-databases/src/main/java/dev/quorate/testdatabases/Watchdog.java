package dev.quorate.testdatabases;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;

/**
 * A shell that stops the server and deletes its directory when its standard input ends. That input
 * is a pipe from this JVM, so the cleanup also follows a SIGKILL, which runs no shutdown hook.
 */
final class Watchdog implements AutoCloseable {
  /** Each input line is the id of the server's current process, or empty if there is none. */
  private static final String SCRIPT =
      """
      trap '' HUP INT TERM
      pid=
      while read -r line; do pid=$line; done
      if [ -n "$pid" ]; then
        kill -s "$2" "$pid"
        kill -s CONT "$pid"
        for attempt in $(seq 600); do kill -0 "$pid" || break; sleep 0.05; done
      fi
      rm -rf "$1"
      """;

  private final Process shell;
  private final PrintWriter input;
  private long watchedPid;

  Watchdog(Path directory, String stopSignal) throws IOException {
    shell =
        new ProcessBuilder("sh", "-c", SCRIPT, "quorate-watchdog", directory.toString(), stopSignal)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    input = new PrintWriter(shell.outputWriter(), true);
  }

  /** Watches {@code process} until it exits, after which another process may reuse its id. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback cannot fail.
  synchronized void watchProcess(Process process) {
    watchedPid = process.pid();
    input.println(watchedPid);
    process.onExit().thenAccept(this::forgetProcess);
  }

  /** Returns once the cleanup is complete. */
  @Override
  public void close() {
    input.close();
    shell.onExit().join();
  }

  private synchronized void forgetProcess(Process process) {
    if (process.pid() == watchedPid) {
      input.println();
    }
  }
}
