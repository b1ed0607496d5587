package dev.quorate.testkit.cluster;

import dev.quorate.cli.ClusterFiles;
import dev.quorate.server.admin.AdminClient;
import dev.quorate.server.admin.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;

/** Reads the status of a cluster whose nodes may be down, as an operator does. */
public final class ClusterObserver {
  /** Short, because a paused node delays every status by this long. */
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

  private final AdminClient adminClient;
  private volatile String lastFailure = "";

  public ClusterObserver(ClusterFiles files) throws IOException {
    adminClient = ClusterFiles.createAdminClient(files.getOperatorFile(), STATUS_TIMEOUT);
  }

  public AdminClient getAdminClient() {
    return adminClient;
  }

  /** Returns the status, unless no node answers. */
  public Optional<ClusterStatus> findStatus() {
    try {
      ClusterStatus status = adminClient.getClusterStatus();
      lastFailure = "";
      return Optional.of(status);
    } catch (IOException e) {
      lastFailure = " (" + e.getMessage() + ")";
      return Optional.empty();
    }
  }

  /** Returns the first status within {@code timeout} that satisfies {@code condition}. */
  public Optional<ClusterStatus> awaitStatus(Duration timeout, Predicate<ClusterStatus> condition) {
    AtomicReference<Optional<ClusterStatus>> result = new AtomicReference<>(Optional.empty());
    Tasks.waitUntil(
        timeout, () -> result.updateAndGet(_ -> findStatus().filter(condition)).isPresent());
    return result.get();
  }

  /** Waits until every group has a leader, or throws {@link ProcessException}. */
  public ClusterStatus awaitLeaders(Duration timeout) {
    return awaitStatus(timeout, ClusterStatus::isAvailable)
        .orElseThrow(
            () ->
                new ProcessException(
                    "not every group has a leader after "
                        + timeout.toSeconds()
                        + " s"
                        + lastFailure));
  }
}
