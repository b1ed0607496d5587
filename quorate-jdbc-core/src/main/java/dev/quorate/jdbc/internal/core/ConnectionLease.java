package dev.quorate.jdbc.internal.core;

import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.jdbc.internal.product.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * The exclusive use of one physical connection by a session. A second borrower could commit that
 * session's branch without an undo record. Thread-safe.
 */
public final class ConnectionLease {
  /** By identity, and static because several wrappers can borrow from one data source. */
  private static final Map<Connection, ConnectionLease> LEASES =
      Caffeine.newBuilder()
          .weakKeys()
          .weakValues()
          .executor(Runnable::run)
          .<Connection, ConnectionLease>build()
          .asMap();

  private final AtomicReference<@Nullable Connection> ownerHandle = new AtomicReference<>();

  private volatile boolean wasReclaimed;

  private ConnectionLease() {}

  /** Returns a connection of {@code pool} that no session is using. */
  public static Connection borrowConnection(DataSource pool) throws SQLException {
    return borrowConnectionFrom(pool::getConnection);
  }

  public static Connection borrowConnectionFrom(PhaseTwoConnection.ConnectionSupplier pool)
      throws SQLException {
    Connection handle = pool.getConnection();
    ConnectionLease lease;
    try {
      lease = findLease(handle);
    } catch (SQLException failure) {
      try (handle) {
        throw failure;
      }
    }
    if (lease.tryEvictConnection(handle)) {
      return borrowConnectionFrom(pool);
    }
    lease.acquireLease(handle);
    lease.releaseLease(handle);
    return handle;
  }

  public static ConnectionLease findLease(Connection handle) throws SQLException {
    return LEASES.computeIfAbsent(findPhysicalConnection(handle), unused -> new ConnectionLease());
  }

  public static Connection findPhysicalConnection(Connection handle) throws SQLException {
    // Spring's proxies unwrap to themselves, but return the metadata of their target.
    Connection unwrapped = handle.unwrap(Connection.class);
    return requireNonNullElse(unwrapped.getMetaData().getConnection(), unwrapped);
  }

  /**
   * Closes the physical connection of {@code handle}, and makes its pool discard it at the return.
   */
  public static void evictConnection(Connection handle) {
    try {
      Connection physical = findPhysicalConnection(handle);
      discardTomcatConnection(handle);
      physical.close();
      Queries.executeSql(handle, "SELECT 1"); // Its failure makes the other pools evict it.
    } catch (SQLException expected) {
      // The pool has seen it.
    }
  }

  /** Tomcat's pool ignores failures, and would lend the closed connection again. */
  private static void discardTomcatConnection(Connection handle) throws SQLException {
    try {
      Class<?> type =
          Class.forName(
              "org.apache.tomcat.jdbc.pool.PooledConnection",
              false,
              handle.getClass().getClassLoader());
      if (handle instanceof javax.sql.PooledConnection) {
        type.getMethod("setDiscarded", boolean.class).invoke(handle.unwrap(type), true);
      }
    } catch (ReflectiveOperationException otherPool) {
      // The failure of a statement suffices.
    }
  }

  /**
   * Ends the connection behind the new {@code handle} and returns true, if its pool has taken it
   * from an earlier session as abandoned. That session could not restore its settings.
   */
  public boolean tryEvictConnection(Connection handle) throws SQLException {
    Connection owner = ownerHandle.get();
    if (!wasReclaimed && (owner == null || !isClosed(owner))) {
      return false;
    }
    try (handle) {
      findPhysicalConnection(handle).close();
    } catch (SQLException closed) {
      // A pool that fails to reset a connection discards it.
    }
    ownerHandle.set(null);
    wasReclaimed =
        false; // A pool that lends it again gets the driver's error, not an endless loop.
    return true;
  }

  /** After a refusal {@code handle} must stay open, since closing it can end the owner's work. */
  public void acquireLease(Connection handle) throws SQLException {
    Connection owner;
    do {
      owner = ownerHandle.get();
      // A pool closes the handle of a connection that it reclaims as abandoned.
      if (owner != null && !isClosed(owner)) {
        throw new SQLFeatureNotSupportedException(
            "Quorate refuses a data source that returns one connection to two borrowers at a time; wrap a connection pool",
            "0A000");
      }
    } while (!ownerHandle.compareAndSet(owner, handle));
  }

  /** Precedes the return of {@code handle} to its pool. */
  public void releaseLease(Connection handle) {
    if (isClosed(handle)) {
      wasReclaimed = true;
    }
    ownerHandle.compareAndSet(handle, null);
  }

  public static boolean isClosed(Connection connection) {
    try {
      return connection.isClosed();
    } catch (SQLException unusable) {
      return true;
    }
  }
}
