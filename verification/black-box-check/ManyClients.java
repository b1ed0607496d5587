import dev.quorate.client.ClientConfig;
import dev.quorate.client.ClientRuntime;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.protocol.ResourceName;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs many clients in one process. Each opens a resource, begins and commits empty transactions,
 * and retries a refused begin. Every attempt is written as {@code ARRIVAL_MS START_MS END_MS
 * RESULT}, in milliseconds since the epoch. One that never completes ends with {@code NO_REPLY}.
 */
final class ManyClients {
  private record Attempt(long id, long arrivalMs, long startMs) {}

  private static final int EVENT_LOOP_COUNT = 6;
  private static final long RETRY_DELAY_MS = 50;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final ScheduledExecutorService retryTimer = Executors.newScheduledThreadPool(1);
  private final AtomicLong nextAttemptId = new AtomicLong();
  private final Set<Attempt> pendingAttempts = ConcurrentHashMap.newKeySet();
  private final PrintWriter output;
  private final long retryTimeoutMs;

  private ManyClients(PrintWriter output, long retryTimeoutMs) {
    this.output = output;
    this.retryTimeoutMs = retryTimeoutMs;
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments.length != 6) {
      System.err.println(
          "usage: ManyClients CLIENT.toml NAME CLIENT_COUNT TOTAL_RATE_PER_S DURATION_S"
              + " RETRY_TIMEOUT_MS");
      System.exit(2);
    }
    String name = arguments[1];
    List<QuorateClient> clients =
        connectClients(
            ClientConfig.load(Path.of(arguments[0])), name, Integer.parseInt(arguments[2]));
    try (PrintWriter output = new PrintWriter(Files.newBufferedWriter(Path.of(name + ".txt")))) {
      ManyClients load = new ManyClients(output, Long.parseLong(arguments[5]));
      load.runLoad(clients, Integer.parseInt(arguments[3]), Integer.parseInt(arguments[4]));
      Thread.sleep(TIMEOUT);
      long endMs = System.currentTimeMillis();
      load.pendingAttempts.forEach(attempt -> load.finishAttempt(attempt, endMs, "NO_REPLY"));
    }
    System.exit(0);
  }

  private static List<QuorateClient> connectClients(
      ClientConfig config, String resourcePrefix, int clientCount) {
    ClientRuntime runtime = ClientRuntime.create(EVENT_LOOP_COUNT);
    List<QuorateClient> clients = new ArrayList<>();
    for (int index = 0; index < clientCount; index++) {
      QuorateClient client = runtime.connect(config);
      client.openResource(
          new ResourceName(resourcePrefix + "-" + index),
          _ -> CompletableFuture.completedFuture(PhaseTwoReport.ALL_APPLIED));
      clients.add(client);
    }
    return clients;
  }

  /** The load is open-loop, with Poisson arrivals. */
  private void runLoad(List<QuorateClient> clients, int ratePerS, int durationS) {
    System.out.println("The load has started");
    ThreadLocalRandom random = ThreadLocalRandom.current();
    double timeMs = System.currentTimeMillis();
    for (double endMs = timeMs + durationS * 1e3; timeMs < endMs; ) {
      while (System.currentTimeMillis() < (long) timeMs) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
      }
      attemptBegin(clients.get(random.nextInt(clients.size())), (long) timeMs);
      timeMs += random.nextExponential() * 1e3 / ratePerS;
    }
  }

  private void attemptBegin(QuorateClient client, long arrivalMs) {
    Attempt attempt =
        new Attempt(nextAttemptId.getAndIncrement(), arrivalMs, System.currentTimeMillis());
    pendingAttempts.add(attempt);
    client
        .beginAsync(TIMEOUT)
        .whenComplete(
            (transaction, failure) -> {
              long endMs = System.currentTimeMillis();
              Object result = failure instanceof QuorateException e ? e.getCode() : failure;
              finishAttempt(attempt, endMs, result == null ? "OK" : result.toString());
              if (failure == null) {
                transaction.commitAsync();
              } else if (endMs - arrivalMs < retryTimeoutMs) {
                retryTimer.schedule(
                    () -> attemptBegin(client, arrivalMs), RETRY_DELAY_MS, TimeUnit.MILLISECONDS);
              }
            });
  }

  private void finishAttempt(Attempt attempt, long endMs, String result) {
    if (pendingAttempts.remove(attempt)) {
      output.println(attempt.arrivalMs() + " " + attempt.startMs() + " " + endMs + " " + result);
    }
  }
}
