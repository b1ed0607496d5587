package dev.quorate.jdbc;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.LoggedDeclarations;
import dev.quorate.client.QuorateException;
import dev.quorate.client.Resource;
import dev.quorate.client.internal.participant.FutureWaits;
import dev.quorate.jdbc.internal.catalog.DeclarationSource;
import dev.quorate.jdbc.internal.catalog.Declarations;
import dev.quorate.jdbc.internal.catalog.SharedDeclarations;
import dev.quorate.jdbc.internal.session.ExclusionFence;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.transaction.Participant;
import dev.quorate.jdbc.internal.undo.RecordedCounters;
import dev.quorate.protocol.FormatVersions;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets an instance's declarations logged, on a thread that runs only until they are. An instance
 * replaces the logged ones once, at its start, and afterwards only adds version columns. So two
 * deployments cannot alternate. Thread-safe.
 */
final class DeclarationProposer {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeclarationProposer.class);
  private static final Duration REQUEST_WAIT = Duration.ofSeconds(30);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** Lets connected instances finish the statements that the fence would fail. */
  private static final Duration FENCE_DELAY = Duration.ofMillis(500);

  /** Allows for clocks whose rates differ by a quarter. */
  private static final Duration LEASE_WAIT =
      ExclusionFence.LEASE_DURATION.multipliedBy(5).dividedBy(4);

  /** The caller may belong to a transaction that the change waits for. */
  private static final Duration VERSION_WAIT = Duration.ofMillis(200);

  private final Participant participant;
  private final Resource resource;
  private final DeclarationSource source;
  private final ExclusionFence fence;
  private final CompletableFuture<Optional<String>> closure = new CompletableFuture<>();

  /** Completes when the thread ends. */
  private volatile CompletableFuture<Boolean> completion = CompletableFuture.completedFuture(true);

  private volatile boolean isProposalDue;
  private volatile boolean isReplacementDue;

  /** The version below which every lease on exclusions has expired. Only the thread uses it. */
  private long fencedVersion;

  DeclarationProposer(Participant participant, DeclarationSource source, ExclusionFence fence) {
    this.participant = participant;
    this.source = source;
    this.fence = fence;
    resource = participant.resource();
  }

  /** Proposes the declarations of a starting instance, and waits as {@link #awaitProposal} does. */
  void proposeAtStartup() throws SQLException {
    isReplacementDue = !DeclarationSource.isBeforeSwitch(resource);
    isProposalDue = true;
    awaitProposal();
    if (resource.getDeclarations().version() == 0) {
      // No change has waited for the reservations that earlier instances made under other
      // declarations.
      try (Session session = participant.sessions().openSession()) {
        source.setRecordedCounters(
            RecordedCounters.readCounters(session.getConnection(), session.getDialect()));
      }
    }
  }

  void addVersion(Declarations.Version version) {
    if (source.addVersion(version)) {
      boolean wasIdle = completion.isDone();
      synchronized (this) {
        isProposalDue = true;
      }
      proposeIfDue();
      if (wasIdle) {
        awaitFuture(completion, VERSION_WAIT);
      }
    }
  }

  /** Returns false if a proposal is still pending after the lock wait timeout. */
  boolean awaitProposal() {
    proposeIfDue();
    boolean isLogged = awaitFuture(completion, participant.lockWaitTimeout());
    if (!isLogged) {
      LOGGER.warn(
          "The new declarations of resource {} wait for its unsettled transactions. Until those end, this instance uses the logged declarations, and also enforces its own bounds and exclusions; see `quorate status`",
          resource.getName());
    }
    return isLogged;
  }

  /** Starts the proposal that has waited for the format switch, if any. It does not block. */
  void proposeIfDue() {
    if ((isProposalDue || resource.getDeclarations().version() == 0)
        && completion.isDone()
        && resource.getFormatVersion() >= FormatVersions.V4) {
      startThread();
    }
  }

  void close() {
    closure.complete(Optional.empty());
  }

  private synchronized void startThread() {
    if (completion.isDone() && !closure.isDone()) {
      Thread thread = new Thread(this::runProposals, "quorate-declarations");
      thread.setDaemon(true);
      thread.start();
      completion = new CompletableFuture<>();
      isProposalDue = true;
    }
  }

  /**
   * Returns false, and completes {@link #completion}, if nothing has been declared since the last
   * call.
   */
  private synchronized boolean takeDueProposal() {
    boolean wasDue = isProposalDue;
    isProposalDue = false;
    if (!wasDue) {
      completion.complete(true);
    }
    return wasDue;
  }

  private void runProposals() {
    while (takeDueProposal()) {
      for (boolean isLogged = false; !isLogged && !closure.isDone(); ) {
        try {
          isLogged = advanceProposal();
        } catch (SQLException | RuntimeException failure) {
          if (failure.getCause() instanceof QuorateException refusal
              && refusal.getCode() == ErrorCode.CLOSED) {
            close();
          } else {
            LOGGER.warn(
                "Changing the declarations of resource {} failed, and is retried: {}",
                resource.getName(),
                failure.getMessage());
            awaitFuture(closure, RETRY_DELAY);
          }
        }
      }
      isReplacementDue = false;
    }
  }

  /** Makes at most one change, and returns true if none was needed. */
  private boolean advanceProposal() throws SQLException {
    LoggedDeclarations received = resource.getDeclarations();
    Declarations declarations = source.getDeclarations();
    SharedDeclarations own = declarations.agreement().own();
    SharedDeclarations proposed = SharedDeclarations.decodeText(received.content());
    if (isReplacementDue || received.version() == 0) {
      proposed =
          proposed
              .replaceBy(own)
              .mergeVersions(
                  List.of(),
                  Objects.requireNonNullElse(declarations.unversionedTables(), List.of()));
    }
    proposed = proposed.mergeColumns(own);
    if (received.version() != 0 && proposed.encodeText().equals(received.content())) {
      if (!isReplacementDue || proposed.endingExclusions().isEmpty()) {
        return true;
      } else if (fencedVersion != received.version()) {
        expireLeases(received.version());
        return false;
      }
      proposed = proposed.removeEndingExclusions();
    }
    resource
        .declareAsync(received.version(), proposed.encodeText(), REQUEST_WAIT)
        .applyToEither(closure, Function.identity())
        .join()
        .ifPresent(
            obstacle ->
                LOGGER.warn("A change of the declarations is still pending, because {}", obstacle));
    return false;
  }

  private void expireLeases(long version) throws SQLException {
    if (awaitFuture(closure, FENCE_DELAY)) {
      return;
    }
    try (Session session = participant.sessions().openSession()) {
      participant.guard().verifySession(session);
      session.beginWrite(participant.lockWaitTimeout());
      fence.raiseMinVersion(session, version);
      session.commit();
    }
    long startNanos = System.nanoTime();
    awaitFuture(closure, LEASE_WAIT);
    if (System.nanoTime() - startNanos >= LEASE_WAIT.toNanos()) {
      fencedVersion = version;
    }
  }

  /** Returns whether {@code future} has completed within {@code timeout}. */
  private static boolean awaitFuture(CompletableFuture<?> future, Duration timeout) {
    try {
      FutureWaits.getResult(future, timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException ignored) {
      // The result reports it.
    }
    return future.isDone();
  }
}
