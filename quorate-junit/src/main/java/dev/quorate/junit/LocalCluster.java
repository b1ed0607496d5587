package dev.quorate.junit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.QuorateClient;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * A cluster of one node in a child process, which ends with this JVM. It needs the {@code quorate}
 * command: on the path, in {@code QUORATE_COMMAND}, or in the system property {@code
 * quorate.command}. It is thread-safe.
 */
public final class LocalCluster {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String REPLY_PREFIX = "quorate-test-node: ";
  private static final Map<String, LocalCluster> CLUSTERS_BY_NAME = new ConcurrentHashMap<>();

  private final Process process;
  private final String seed;
  private final FailingCommits commits = new FailingCommits();

  /** The node's replies, and at its exit its last other output. */
  private final BlockingQueue<String> replies = new LinkedBlockingQueue<>();

  private LocalCluster() {
    String command =
        System.getProperty(
            "quorate.command",
            Objects.requireNonNullElse(System.getenv("QUORATE_COMMAND"), "quorate"));
    try {
      process = new ProcessBuilder(command, "test-node").redirectErrorStream(true).start();
    } catch (IOException failure) {
      throw new UncheckedIOException(
          "Put quorate on the path, or set QUORATE_COMMAND or -Dquorate.command to it", failure);
    }
    Thread reader = new Thread(this::readOutput, "quorate-test-node-output");
    reader.setDaemon(true);
    reader.start();
    seed = awaitReply();
  }

  static LocalCluster obtainCluster(String name) {
    return CLUSTERS_BY_NAME.computeIfAbsent(name, absent -> new LocalCluster());
  }

  /** Returns {@code host:port}, for a service in another process. It also serves the console. */
  public String getSeed() {
    return seed;
  }

  /** Returns a new client to which {@link #failNextCommit} applies. The caller closes it. */
  public QuorateClient connectClient() {
    return commits.wrapClient(
        QuorateClient.connect(
            ClientConfig.builder()
                .setSeeds(List.of(seed))
                .setConnectTimeout(TIMEOUT)
                .setBeginTimeout(TIMEOUT)
                .setRequestTimeout(TIMEOUT)
                .build()));
  }

  /** Makes the next commit of any client of {@link #connectClient} fail. Calls add up in order. */
  public void failNextCommit(CommitFailure failure) {
    commits.getFailures().add(failure);
  }

  /** Like {@link #waitUntilSettled(Duration)}, for up to a minute. */
  public void waitUntilSettled() {
    waitUntilSettled(TIMEOUT);
  }

  /**
   * Waits until every transaction is decided, and its undos, confirms and cancels have run. Stored
   * events are delivered afterwards.
   *
   * @throws AssertionError at the timeout, or at once if a conflict awaits an operator
   */
  public synchronized void waitUntilSettled(Duration timeout) {
    try {
      process.getOutputStream().write((timeout.toMillis() + "\n").getBytes(UTF_8));
      process.getOutputStream().flush();
    } catch (IOException failure) {
      throw new UncheckedIOException("The node has exited", failure);
    }
    String problem = awaitReply();
    if (!problem.isEmpty()) {
      throw new AssertionError(problem);
    }
  }

  List<CommitFailure> takeFailures() {
    List<CommitFailure> failures = List.copyOf(commits.getFailures());
    commits.getFailures().clear();
    return failures;
  }

  /** An interrupt does not end the wait, because the next request would get this reply. */
  private String awaitReply() {
    boolean isInterrupted = false;
    while (true) {
      try {
        String line = replies.take();
        if (isInterrupted) {
          Thread.currentThread().interrupt();
        }
        if (!line.startsWith(REPLY_PREFIX)) {
          replies.add(line);
          throw new IllegalStateException("quorate test-node has exited:" + line);
        }
        return line.substring(REPLY_PREFIX.length());
      } catch (InterruptedException interruption) {
        isInterrupted = true;
      }
    }
  }

  private void readOutput() {
    ArrayDeque<String> lastLines = new ArrayDeque<>();
    try (BufferedReader output = process.inputReader(UTF_8)) {
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        if (line.startsWith(REPLY_PREFIX)) {
          replies.add(line);
        } else if (lastLines.add(line) && lastLines.size() > 50) {
          lastLines.remove();
        }
      }
    } catch (IOException failure) {
      lastLines.add(failure.toString());
    }
    replies.add("\n" + String.join("\n", lastLines));
  }
}
