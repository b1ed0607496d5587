package dev.quorate.jdbc.internal.core;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.client.DatabaseIdentity;
import dev.quorate.client.DatabaseIdentity.Role;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.client.internal.participant.FailureDescriptions;
import dev.quorate.jdbc.internal.product.CoreDialect;
import dev.quorate.jdbc.internal.product.DatabaseProduct;
import dev.quorate.jdbc.internal.product.Drivers;
import dev.quorate.jdbc.internal.product.ServerInspector;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.protocol.ResourceName;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.SQLException;
import java.sql.SQLNonTransientException;
import java.sql.SQLTransientException;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets an instance write only to the database that its resource is bound to. A pool's connections
 * can reach different servers, so each is identified before its first write. One whose server can
 * change is identified again in each transaction that writes. Thread-safe.
 */
public final class DatabaseGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(DatabaseGuard.class);

  /** A claim is refused if a checkpoint is stored and logged while it is in transit. */
  private static final int MAX_CLAIM_ATTEMPT_COUNT = 3;

  /** A proxy can move a connection to another server, so phase two identifies it this often. */
  private static final long IDENTIFICATION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * The checkpoints of 2^20 log entries. A forced recovery skips 32 entries for each millisecond
   * since the previous one, or since 1970. See journal/testing/testing-migrations.md.
   */
  private static final long MAX_CHECKPOINT_LEAD = 1L << 36;

  /**
   * Where a connection leads.
   *
   * @param description the part of {@code server} that the inspector has read
   * @param endpoint the connection's own address, since phase two may have another pool
   * @param startNanos when the connection was first identified on that server
   * @param driverSession null unless the driver can replace its server session
   */
  private record Route(
      String server,
      String description,
      String endpoint,
      boolean keepsServer,
      @Nullable String driverSession,
      long startNanos) {}

  /** A checkpoint that phase two has stored, with a statement that began at {@code startNanos}. */
  private record StoredCheckpoint(String server, long checkpoint, long startNanos) {}

  /** Runs when a server has been accepted in place of another or none, before its first write. */
  @FunctionalInterface
  public interface ServerChangeListener {
    void prepareServer(Connection connection) throws SQLException;
  }

  /**
   * What a statement of the caller can verify in place of this guard.
   *
   * @param serverDescription null if the connection cannot change its server
   */
  public record Expectation(CheckpointRange checkpoint, @Nullable String serverDescription) {}

  private final QuorateClient client;
  private final ResourceName resourceName;
  private final String contentName;
  private final String termSql;
  private final boolean isReplica;
  private final boolean routesReadsToReplica;
  private final ServerChangeListener serverChangeListener;
  private final ServerInspector inspector;
  private final CheckpointTable checkpoints;
  private final CheckpointSamples checkpointSamples = new CheckpointSamples();
  private final Cache<Connection, Route> serversByDriverConnection =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();
  private final Map<String, String> acceptedServersByEndpoint = new ConcurrentHashMap<>();
  private volatile @Nullable DurabilityMonitor durabilityMonitor;
  private volatile @Nullable String acceptedServer;

  /** The servers that another has replaced, or that the coordinator has refused. */
  private final Set<String> formerServers = ConcurrentHashMap.newKeySet();

  /** A primary with every known checkpoint, which queries may use before its claim. */
  private volatile @Nullable String unclaimedServer;

  private final AtomicInteger readOnlyBatchCount = new AtomicInteger();
  private volatile long readOnlyFailureNanos = System.nanoTime();
  private volatile @Nullable StoredCheckpoint storedCheckpoint;
  private volatile boolean hasLostAcceptance;
  private volatile long verifiedCheckpoint;
  private volatile long claimedCheckpoint;
  private volatile long nextIdentificationNanos = System.nanoTime();

  /**
   * Creates the guard of a primary.
   *
   * @param tableName holds the resource's branches, and so tells two kinds of resource apart
   * @param termTableName has the columns {@code resource_name}, {@code cluster_id} and {@code term}
   */
  public DatabaseGuard(
      QuorateClient client,
      ResourceName resourceName,
      String tableName,
      String termTableName,
      CoreDialect dialect,
      DatabaseMetaData database,
      ServerChangeListener serverChangeListener)
      throws SQLException {
    this.client = client;
    this.resourceName = resourceName;
    isReplica = false;
    routesReadsToReplica = hasReplicationUrl(database);
    contentName = dialect.getHomeSchema() + "." + tableName + " in ";
    termSql =
        "SELECT COALESCE(MAX(term), 0) FROM %s WHERE resource_name IN (?, ?) AND cluster_id = ?"
            .formatted(dialect.quoteTable(new TableName(dialect.getHomeSchema(), termTableName)));

    inspector = DatabaseProduct.findProduct(database).getServerInspector();
    this.serverChangeListener = serverChangeListener;
    checkpoints = new CheckpointTable(dialect, resourceName.value(), client.getClusterId());
  }

  private DatabaseGuard(DatabaseGuard primary) {
    client = primary.client;
    resourceName = primary.resourceName;
    isReplica = true;
    routesReadsToReplica = false;
    contentName = primary.contentName;
    termSql = primary.termSql;
    inspector = primary.inspector;
    serverChangeListener = primary.serverChangeListener;
    checkpoints = primary.checkpoints;
  }

  /** Returns a guard for a read replica, which never claims its server for the resource. */
  public DatabaseGuard createReplicaGuard() {
    return new DatabaseGuard(this);
  }

  /** Returns whether {@code connection} is known to reach the bound database. It runs no SQL. */
  private boolean isAccepted(Connection connection) throws SQLException {
    Route route = findRoute(connection);
    return route != null && isAccepted(route);
  }

  private boolean isAccepted(Route route) {
    return route.server.equals(acceptedServer)
        && route.server.equals(acceptedServersByEndpoint.get(route.endpoint));
  }

  /**
   * Returns whether {@code connection} was identified, and another server is accepted now, or its
   * server has turned read-only since. A new connection may then reach the current primary.
   */
  public boolean isOnFormerServer(Connection connection) throws SQLException {
    Route route = findRoute(connection);
    String server = acceptedServer;
    return route != null
        && (route.startNanos - readOnlyFailureNanos < 0
            || (server != null
                && !route.server.equals(server)
                && !route.server.equals(unclaimedServer)));
  }

  /**
   * Follows a batch that has met a read-only server, as after a switchover. Returns the number of
   * such batches since {@link #recordWritableServer}.
   */
  int recordReadOnlyServer() {
    readOnlyFailureNanos = System.nanoTime();
    return readOnlyBatchCount.incrementAndGet();
  }

  void recordWritableServer() {
    readOnlyBatchCount.set(0);
  }

  /**
   * Fails unless the queries of {@code session} reach the bound database, or a primary that has its
   * latest known checkpoint. Any other server can show writes that were undone. The session must
   * have no open transaction.
   */
  public void verifyReader(CoreSession session) throws SQLException {
    Route route = findRoute(session.getConnectionForSettings());
    if (route == null
        || (route.driverSession != null
            && !route.driverSession.equals(
                describeDriverSession(session.getConnectionForSettings())))) {
      route = readRoute(session.getConnection());
    }
    if (route.server.equals(acceptedServer) || route.server.equals(unclaimedServer)) {
      return;
    }
    Connection connection = session.getConnection();
    if (!formerServers.contains(route.server)
        && inspector.readRole(connection) == Role.PRIMARY
        && checkpoints.readCheckpoint(connection)
            >= Math.max(verifiedCheckpoint, claimedCheckpoint)) {
      unclaimedServer = route.server; // A claim would make queries depend on the coordinator.
    } else {
      claimDatabase(session);
    }
  }

  /** Returns whether the server of {@code connection} may be a previous one. It runs no SQL. */
  public boolean isRefused(Connection connection) throws SQLException {
    return (hasLostAcceptance && acceptedServer == null) || isOnFormerServer(connection);
  }

  /** Like {@link #verifyConnection}, before a write of {@code session}. */
  public void verifySession(CoreSession session) throws SQLException {
    if (!isAccepted(session.getConnectionForSettings())) {
      identifyServer(session);
    }
  }

  /**
   * Like {@link #verifySession}. If the coordinator does not answer a client that allows a deferred
   * start, it leaves a primary that has a checkpoint unclaimed, so that the instance can serve
   * queries.
   */
  public void verifyAtStartup(CoreSession session) throws SQLException {
    try {
      verifySession(session);
    } catch (SQLTransientException failure) {
      deferClaim(session.getConnection(), failure);
    }
  }

  /**
   * Throws the {@code failure} of a first claim, unless {@link #verifyAtStartup} would continue.
   */
  public void deferClaim(Connection connection, SQLTransientException failure) throws SQLException {
    if (!client.allowsDeferredStart()
        || !(failure.getCause() instanceof QuorateException refusal)
        || refusal.getCode() != ErrorCode.UNAVAILABLE
        || checkpoints.readCheckpoint(connection) == 0
        || inspector.readRole(connection) != Role.PRIMARY) {
      throw failure;
    }
    LOGGER.warn(
        "Resource {} serves only queries until the coordinator confirms its database: {}",
        resourceName,
        failure.getMessage());
  }

  /** Returns whether the coordinator has accepted a server's claim, and not refused it since. */
  public boolean hasAcceptedServer() {
    return acceptedServer != null;
  }

  /** Returns whether the driver moves a read-only connection to a replica. */
  public boolean routesReadsToReplica() {
    return routesReadsToReplica;
  }

  /** Fails unless {@code connection} reaches the bound database, or one that may take over. */
  public void verifyConnection(Connection connection) throws SQLException {
    if (!isAccepted(connection) || mayChangeServer(connection)) {
      identifyServer(() -> connection);
    }
  }

  private void identifyServer(CoreSession session) throws SQLException {
    Connection connection = session.getConnection();
    readRoute(connection);
    if (!isAccepted(connection)) {
      claimDatabase(session);
    }
  }

  /** Like {@link #verifyConnection}, in a transaction that has written, before its commit. */
  public void verifyTransaction(CoreSession session) throws SQLException {
    Connection connection = session.getConnectionForSettings();
    Route route = findRoute(connection);
    if (route == null || !isAccepted(route) || !route.keepsServer) {
      identifyServer(session);
    }
  }

  /**
   * Returns the conditions under which {@link #verifyTransaction} and {@link #verifyCheckpoint}
   * would have nothing to do, or null if the server needs a claim. It runs no SQL.
   *
   * @param readsLatestRows if false, the checkpoint may be as old as for {@link
   *     #hasRecentCheckpoint}
   */
  public @Nullable Expectation createExpectation(
      CoreSession session, long minCheckpoint, boolean readsLatestRows) throws SQLException {
    Route route = findRoute(session.getConnectionForSettings());
    if (route == null || !isAccepted(route)) {
      return null;
    }
    long min =
        readsLatestRows
            ? minCheckpoint
            : checkpointSamples.addSample(minCheckpoint, System.nanoTime());
    return new Expectation(
        checkpoints.createRange(min, computeMaxCheckpoint(min)),
        route.keepsServer ? null : route.description);
  }

  /**
   * Fails if a backup without {@code minCheckpoint} has replaced the database's content, or if a
   * forced recovery has superseded the client's group. {@code connection} must read the latest
   * rows.
   */
  public void verifyCheckpoint(Connection connection, long minCheckpoint) throws SQLException {
    if (!isExpected(checkpoints.readCheckpoint(connection), minCheckpoint)) {
      claimDatabase(() -> connection);
    }
  }

  /**
   * Like {@link #verifyCheckpoint(Connection, long)}, for work that began at {@code startNanos}. It
   * runs no SQL if phase two has verified and raised that server's checkpoint since then.
   */
  public void verifyCheckpointSince(Connection connection, long minCheckpoint, long startNanos)
      throws SQLException {
    StoredCheckpoint stored = storedCheckpoint;
    Route route = findRoute(connection);
    if (stored == null
        || stored.startNanos - startNanos <= 0
        || !isExpected(stored.checkpoint, minCheckpoint)
        || route == null
        || !route.server.equals(stored.server)
        || !isAccepted(route)) {
      verifyCheckpoint(connection, minCheckpoint);
    }
  }

  /** Like {@link #verifyCheckpoint(Connection, long)}, with the statement cache of SQLite. */
  public void verifyCheckpoint(CoreSession session, long minCheckpoint) throws SQLException {
    if (!isExpected(checkpoints.readCheckpoint(session), minCheckpoint)) {
      claimDatabase(session);
    }
  }

  /**
   * Returns whether the snapshot of {@code connection} is at most 2 s behind {@code minCheckpoint},
   * and not far ahead of it.
   */
  public boolean hasRecentCheckpoint(Connection connection, long minCheckpoint)
      throws SQLException {
    long recentCheckpoint = checkpointSamples.addSample(minCheckpoint, System.nanoTime());
    return isExpected(checkpoints.readCheckpoint(connection), recentCheckpoint);
  }

  private boolean isExpected(long checkpoint, long minCheckpoint) {
    return checkpoint >= minCheckpoint && checkpoint <= computeMaxCheckpoint(minCheckpoint);
  }

  /** Only the leader can tell whether its own log has issued a checkpoint that is far ahead. */
  private long computeMaxCheckpoint(long minCheckpoint) {
    return Math.max(minCheckpoint, claimedCheckpoint) + MAX_CHECKPOINT_LEAD - 1;
  }

  /** Makes {@link #checkDurability} follow the settings of the database behind {@code pool}. */
  public void monitorDurability(DataSource pool, CoreDialect dialect) {
    if (!dialect.hasSingleWriter()) {
      durabilityMonitor = new DurabilityMonitor(pool, resourceName, System::nanoTime);
    }
  }

  /** Fails while the database is known to be able to lose a branch. */
  public void checkDurability(@Nullable CatalogReader callerConnection) throws SQLException {
    DurabilityMonitor monitor = durabilityMonitor;
    if (monitor != null) {
      try {
        monitor.checkDatabase(callerConnection);
      } catch (SQLNonTransientException refusal) {
        client.reportWriteRefusal(resourceName, FailureDescriptions.describeFailure(refusal));
        throw refusal;
      }
    }
  }

  /** Returns whether {@link #applyBinding} has nothing to do. It runs no SQL. */
  public boolean isCurrent(PhaseTwoBatch.Binding binding) {
    return binding.equals(PhaseTwoBatch.Binding.NONE)
        || (binding.newCheckpoint() == 0
            && binding.minCheckpoint() <= verifiedCheckpoint
            && isIdentified(binding));
  }

  /** Returns whether the database has applied a later batch than that of {@code binding}. */
  public boolean isSuperseded(Connection connection, PhaseTwoBatch.Binding binding)
      throws SQLException {
    return binding.finalCheckpoint() != 0
        && checkpoints.readCheckpoint(connection) > binding.finalCheckpoint();
  }

  private boolean isIdentified(PhaseTwoBatch.Binding binding) {
    String server = acceptedServer;
    return server != null
        && DatabaseIdentity.computeId(server) == binding.serverId()
        && System.nanoTime() - nextIdentificationNanos < 0;
  }

  /** Verifies the database against a batch, and stores its checkpoint, in autocommit mode. */
  public void applyBinding(Connection connection, PhaseTwoBatch.Binding binding)
      throws SQLException {
    applyBinding(() -> connection, binding);
  }

  /**
   * Like {@link #applyBinding(Connection, PhaseTwoBatch.Binding)}, with the statement cache of
   * SQLite.
   */
  public void applyBinding(CoreSession session, PhaseTwoBatch.Binding binding) throws SQLException {
    Connection connection = session.getConnection();
    Route route = findRoute(connection);
    if (isIdentified(binding)
        && route != null
        && isAccepted(route)
        && route.keepsServer
        && binding.newCheckpoint() > 0) {
      long startNanos = System.nanoTime();
      if (checkpoints.storePositionAndCheckpoint(
          session, binding.signedPosition(), binding.minCheckpoint(), binding.newCheckpoint())) {
        verifiedCheckpoint = binding.newCheckpoint();
        storedCheckpoint = new StoredCheckpoint(route.server, binding.newCheckpoint(), startNanos);
        return;
      }
    }
    long serverId = DatabaseIdentity.computeId(readRoute(connection).server);
    long checkpoint = checkpoints.readCheckpoint(session);
    if (serverId != binding.serverId()
        || !isExpected(checkpoint, binding.minCheckpoint())
        || !isAccepted(connection)) {
      claimDatabase(session);
    }
    if (binding.serverId() != 0 && binding.serverId() != serverId) {
      throw new SQLTransientException(
          "The batch is for the previous server of the database", "55000");
    }
    if (binding.newCheckpoint() > checkpoint) {
      checkpoints.storePosition(session, binding.signedPosition(), binding.newCheckpoint());
    }
    if (checkpoint == 0 && binding.newCheckpoint() > 0) {
      checkpoints.insertCheckpoint(session, binding.newCheckpoint());
    } else if (binding.newCheckpoint() > checkpoint) {
      checkpoints.raiseCheckpoint(session, checkpoint, binding.newCheckpoint());
    }
    verifiedCheckpoint = Math.max(checkpoint, binding.newCheckpoint());
    nextIdentificationNanos = System.nanoTime() + IDENTIFICATION_INTERVAL_NANOS;
  }

  public boolean isReadOnlyFailure(SQLException failure) {
    return inspector.isReadOnlyFailure(failure);
  }

  /** Connector/J reports the URL of the current host, so only its connection's type shows that. */
  private static boolean hasReplicationUrl(DatabaseMetaData database) throws SQLException {
    Class<?> connectionType = database.getConnection().unwrap(Connection.class).getClass();
    return String.valueOf(database.getURL()).matches("(?s)jdbc:[^/]*:replication://.*")
        || Arrays.stream(connectionType.getInterfaces())
            .anyMatch(type -> type.getName().equals("com.mysql.cj.jdbc.ha.ReplicationConnection"));
  }

  private boolean mayChangeServer(Connection connection) throws SQLException {
    Route route = findRoute(connection);
    return route == null || !route.keepsServer;
  }

  private @Nullable Route findRoute(Connection connection) throws SQLException {
    // A recorded read would make a statement run the cache's maintenance, which each write does
    // too.
    return serversByDriverConnection
        .policy()
        .getIfPresentQuietly(connection.unwrap(Connection.class));
  }

  private Route readRoute(Connection connection) throws SQLException {
    String description = inspector.describeServer(connection);
    String server = "[" + contentName + description + "]";
    Route route = findRoute(connection);
    String driverSession =
        (route == null ? inspector.mayReconnect(connection) : route.driverSession != null)
            ? describeDriverSession(connection)
            : null;
    if (route == null
        || !route.server.equals(server)
        || !Objects.equals(route.driverSession, driverSession)) {
      if (route != null && Objects.equals(route.driverSession, driverSession)) {
        // A proxy has changed the server, and probably not only behind this connection.
        serversByDriverConnection.asMap().values().removeIf(other -> !other.keepsServer);
      }
      String url = String.valueOf(connection.getMetaData().getURL()).replaceFirst("\\?.*", "");
      route =
          new Route(
              server,
              description,
              contentName + url,
              route == null && inspector.keepsServer(connection),
              driverSession,
              System.nanoTime());
      serversByDriverConnection.put(connection.unwrap(Connection.class), route);
    }
    return route;
  }

  private void recordFormerServer(String server) {
    formerServers.add(server);
    if (server.equals(unclaimedServer)) {
      unclaimedServer = null;
    }
  }

  /** It runs no SQL. Connector/J reports the URL of its current host. */
  private static String describeDriverSession(Connection connection) throws SQLException {
    return Drivers.findHandshakeId(connection) + " at " + connection.getMetaData().getURL();
  }

  private long readTerm(CoreSession session) throws SQLException {
    return session.queryRows(
        termSql,
        rows -> rows.next() ? rows.getLong(1) : 0L,
        resourceName.value(),
        ResourceTable.PREPARED_PREFIX + resourceName.value(),
        client.getClusterId());
  }

  private void claimDatabase(CoreSession session) throws SQLException {
    if (isReplica) {
      return;
    }
    Connection connection = session.getConnection();
    for (int attemptCount = 1; ; attemptCount++) {
      Route route = readRoute(connection);
      DatabaseIdentity identity =
          new DatabaseIdentity(
              route.server,
              route.endpoint,
              checkpoints.readCheckpoint(connection),
              inspector.readRole(connection),
              checkpoints.readPosition(connection),
              readTerm(() -> connection));
      try {
        client.claimDatabase(resourceName, identity);
        if (!route.server.equals(acceptedServer)) {
          serverChangeListener.prepareServer(connection);
        }
        acceptedServersByEndpoint.put(route.endpoint, route.server);
        claimedCheckpoint = identity.checkpoint();
        String previousServer = acceptedServer;
        if (previousServer != null && !previousServer.equals(route.server)) {
          recordFormerServer(previousServer);
        }
        acceptedServer = identity.server();
        return;
      } catch (QuorateException failure) {
        if (failure.getCode() != ErrorCode.WRONG_DATABASE) {
          throw new SQLTransientException(failure.getMessage(), "55000", failure);
        }
        if (attemptCount == MAX_CLAIM_ATTEMPT_COUNT
            || checkpoints.readCheckpoint(connection) == identity.checkpoint()) {
          recordFormerServer(identity.server());
          if (identity.server().equals(acceptedServer)) {
            acceptedServer = null;
            hasLostAcceptance = true;
          }
          // The server stays refused in both cases, so that its next use repeats the claim.
          throw session.mayHaveOldSnapshot()
              ? new OldSnapshotException(failure)
              : new SQLNonTransientException(failure.getMessage(), "55000", failure);
        }
      }
    }
  }
}
