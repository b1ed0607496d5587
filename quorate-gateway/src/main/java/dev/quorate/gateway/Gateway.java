package dev.quorate.gateway;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.internal.core.ClientCore;
import dev.quorate.client.tcc.TccOptions;
import dev.quorate.client.tcc.TccParticipant;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.prepared.PreparedResource;
import dev.quorate.jdbc.tcc.JdbcTccStore;
import dev.quorate.protocol.ResourceName;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import javax.sql.DataSource;

/** A running gateway: its client, its pool and its HTTP server. */
final class Gateway implements AutoCloseable {
  private static final String CALLBACK_IDLE_TIMEOUT_S = "1";

  /** The most recently started part is first. */
  private final Deque<Runnable> closeActions;

  private final URI url;

  private Gateway(Deque<Runnable> closeActions, URI url) {
    this.closeActions = closeActions;
    this.url = url;
  }

  static Gateway start(GatewayConfig config) throws IOException, SQLException {
    Deque<Runnable> closeActions = new ArrayDeque<>();
    try {
      ClientCore client = (ClientCore) QuorateClient.connect(config.client());
      closeActions.push(client::close);
      Router router = new Router();
      new TransactionEndpoints(client).addRoutes(router);
      if (config.database() != null) {
        HikariDataSource pool = openPool(config.database());
        closeActions.push(pool::close);
        startActions(config, client, pool, router, closeActions);
        if (config.preparedResourceName() instanceof ResourceName name) {
          PreparedResource resource =
              PreparedResource.openResource(client, name, pool, DataSourceOptions.DEFAULTS);
          closeActions.push(resource::close);
          new PreparedEndpoints(resource).addRoutes(router);
        }
      }
      HttpListener server =
          new HttpListener(
              config.listenAddress(),
              config.tls() == null ? null : config.tls().createServerContext(),
              new CallerCheck(config.callerNames()),
              router);
      closeActions.push(server::close);
      String scheme = config.tls() == null ? "http://" : "https://";
      return new Gateway(
          closeActions,
          URI.create(
              scheme
                  + NetUtil.toSocketAddressString(
                      config.listenAddress().getHostString(), server.getPort())));
    } catch (IOException | SQLException | RuntimeException failure) {
      closeActions.forEach(Runnable::run);
      throw failure;
    }
  }

  URI getUrl() {
    return url;
  }

  @Override
  public void close() {
    closeActions.forEach(Runnable::run);
    closeActions.clear();
  }

  private static void startActions(
      GatewayConfig config,
      QuorateClient client,
      DataSource pool,
      Router router,
      Deque<Runnable> closeActions)
      throws IOException, SQLException {
    GatewayConfig.Actions settings = config.actions();
    if (settings == null) {
      return;
    }
    // A server closes an idle connection after a few seconds, and a try that meets that close
    // cannot
    // be repeated. The JDK has only this setting, and reads it when the first client is built.
    System.getProperties().putIfAbsent("jdk.httpclient.keepalive.timeout", CALLBACK_IDLE_TIMEOUT_S);
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    if (config.tls() != null) {
      builder.sslContext(config.tls().createContext());
    }
    HttpClient http = builder.build();
    closeActions.push(http::shutdownNow);
    ServiceProbe probe = new ServiceProbe(settings.callbackUrl(), http);
    List<CallbackAction> actions =
        settings.names().stream()
            .map(name -> new CallbackAction(name, settings.callbackUrl(), http, probe))
            .toList();
    TccParticipant participant =
        TccParticipant.start(
            client, JdbcTccStore.open(settings.resourceName(), pool), actions, TccOptions.DEFAULTS);
    closeActions.push(participant::close);
    new ActionEndpoints(participant, actions).addRoutes(router);
  }

  private static HikariDataSource openPool(GatewayConfig.Database database) {
    HikariConfig pool = new HikariConfig();
    pool.setJdbcUrl(database.jdbcUrl());
    pool.setUsername(database.user());
    pool.setPassword(System.getenv("QUORATE_DATABASE_PASSWORD"));
    pool.setMaximumPoolSize(database.poolSize());
    return new HikariDataSource(pool);
  }
}
