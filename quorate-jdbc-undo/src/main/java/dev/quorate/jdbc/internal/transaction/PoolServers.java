package dev.quorate.jdbc.internal.transaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.jdbc.internal.session.Session;
import java.sql.Connection;
import java.sql.SQLException;

/** The database servers that one pool reaches. Thread-safe. */
public final class PoolServers {
  /** For how long a connection is known to reach the same server. */
  public enum Routing {
    PRIMARY,
    /** Two connections may reach replicas with different lags. */
    REPLICA_PER_CONNECTION,
    /** A pooler or the driver may choose another replica for each transaction. */
    REPLICA_PER_TRANSACTION
  }

  private final Routing routing;
  private final ServerState primary = new ServerState(/* isReplica= */ false);

  /** The keys are the driver's connections, or the tokens of transactions. */
  private final Cache<Object, ServerState> replicas =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();

  PoolServers(Routing routing) {
    this.routing = routing;
  }

  Routing getRouting() {
    return routing;
  }

  ServerState getPrimary() {
    return primary;
  }

  /** Returns the server of {@code session}, after beginning a transaction if that selects it. */
  ServerState selectServer(Session session) throws SQLException {
    return switch (routing) {
      case PRIMARY -> primary;
      case REPLICA_PER_CONNECTION ->
          getReplica(session.getConnectionForSettings().unwrap(Connection.class));
      case REPLICA_PER_TRANSACTION -> {
        session.beginRead();
        yield getReplica(session.getTransactionToken());
      }
    };
  }

  private ServerState getReplica(Object key) {
    return replicas.get(key, absent -> new ServerState(/* isReplica= */ true));
  }
}
