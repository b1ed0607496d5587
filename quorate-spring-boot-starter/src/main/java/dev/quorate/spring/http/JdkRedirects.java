package dev.quorate.spring.http;

import java.net.http.HttpClient;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import org.springframework.transaction.IllegalTransactionStateException;

/** The redirect policy of the JDK's client is fixed, so participant calls use a copy of it. */
final class JdkRedirects {
  /** A copy stops its thread once it is unreachable. */
  private static final Map<HttpClient, HttpClient> COPY_BY_CLIENT =
      Collections.synchronizedMap(new WeakHashMap<>());

  private JdkRedirects() {}

  /**
   * Returns a client with the settings of {@code client} that follows no participant's redirect.
   */
  static HttpClient getNonRedirectingClient(HttpClient client) {
    if (client instanceof TransactionalHttpClient
        || client.followRedirects() == HttpClient.Redirect.NEVER) {
      return client;
    }
    // A copy would bypass the code of an application's subclass.
    if (!client.getClass().getModule().equals(HttpClient.class.getModule())) {
      throw new IllegalTransactionStateException(
          "%s follows redirects, which would send the transaction header to their target. Build it with followRedirects(Redirect.NEVER)"
              .formatted(client.getClass().getName()));
    }
    return COPY_BY_CLIENT.computeIfAbsent(client, JdkRedirects::copyClient);
  }

  private static HttpClient copyClient(HttpClient client) {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .followRedirects(HttpClient.Redirect.NEVER)
            .version(client.version())
            .sslContext(client.sslContext())
            .sslParameters(client.sslParameters());
    client.authenticator().ifPresent(builder::authenticator);
    client.connectTimeout().ifPresent(builder::connectTimeout);
    client.cookieHandler().ifPresent(builder::cookieHandler);
    client.executor().ifPresent(builder::executor);
    client.proxy().ifPresent(builder::proxy);
    return builder.build();
  }
}
