package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.LoggedDeclarations;
import dev.quorate.client.Resource;
import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.session.ExclusionFence;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Proves without the coordinator that no global transaction has written a table which a statement
 * has treated as excluded (D4). Thread-safe.
 */
public final class ExclusionLease {
  private record Sample(long minVersion, long startNanos) {}

  private final ExclusionFence fence;
  private final AtomicBoolean isRenewalOutstanding = new AtomicBoolean();
  private volatile @Nullable Sample latestSample;

  public ExclusionLease(ExclusionFence fence) {
    this.fence = fence;
  }

  /**
   * Follows a statement with {@code plan}, before its result or its constraint error is used, and
   * before its write commits.
   *
   * @param mayBeAborted whether an error may have aborted the database transaction
   */
  public void verifyExclusions(
      Participant participant, SessionHolder holder, ReadPlan plan, boolean mayBeAborted)
      throws SQLException {
    if (!plan.usesExcludedTable()) {
      return;
    }
    Sample sample = latestSample;
    if (sample == null
        || System.nanoTime() - sample.startNanos >= ExclusionFence.LEASE_DURATION.toNanos()) {
      sample = readSample(participant, holder, mayBeAborted);
      latestSample = sample;
    }
    if (plan.getAgreement().version() < sample.minVersion) {
      renewVersion(participant.resource(), sample.minVersion);
      throw SqlErrors.createSerializationFailure(
          "the excluded tables of resource %s have changed since its statement was planned. If this recurs, the instance cannot reach the coordinator to get them"
              .formatted(participant.resource().getName()),
          null);
    }
  }

  private Sample readSample(Participant participant, SessionHolder holder, boolean mayBeAborted)
      throws SQLException {
    long startNanos = holder.hasServer() ? System.nanoTime() : holder.getSnapshot().timeNanos();
    CatalogReader reader =
        holder.hasServer()
            ? selectServerReader(participant, holder, mayBeAborted)
            : createSessionReader(holder);
    return new Sample(reader.readCatalog(fence::readMinVersion), startNanos);
  }

  /** The caller's connection may have an old snapshot, a streaming result or another role. */
  static CatalogReader selectServerReader(
      Participant participant, SessionHolder holder, boolean mayBeAborted) {
    return participant.outsideReader().retainsConnection()
            || mayBeAborted
            || (holder.isInTransaction() && !holder.hasStatementSnapshots())
        ? participant.outsideReader()
        : createSessionReader(holder);
  }

  private static CatalogReader createSessionReader(SessionHolder holder) {
    return new CatalogReader() {
      @Override
      public <T> T readCatalog(CatalogQuery<T> query) throws SQLException {
        Session session = holder.getSession();
        session.getDiagnostics().recordInternalQuery();
        return query.runQuery(session.getConnection());
      }
    };
  }

  /**
   * A forced recovery can lose the change that raised the fence. Equal declarations then get a
   * later version.
   */
  private void renewVersion(Resource resource, long minVersion) {
    LoggedDeclarations logged = resource.getDeclarations();
    if (logged.version() != 0
        && logged.version() < minVersion
        && isRenewalOutstanding.compareAndSet(false, true)) {
      var unused =
          resource
              .declareAsync(logged.version(), logged.content(), Duration.ZERO)
              .whenComplete((result, failure) -> isRenewalOutstanding.set(false));
    }
  }
}
