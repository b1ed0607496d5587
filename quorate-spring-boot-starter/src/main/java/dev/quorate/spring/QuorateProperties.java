package dev.quorate.spring;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.tcc.TccOptions;
import dev.quorate.spring.internal.jdbc.DataSourceProperties;
import dev.quorate.spring.internal.local.RequiresNew;
import dev.quorate.spring.internal.remote.ParticipantHosts;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.bind.DefaultValue;

/**
 * The {@code quorate.*} properties, which docs/reference/spring.md describes. An unknown one is an
 * error.
 *
 * @param clientFile a {@code client.toml}, instead of {@code seeds}, {@code tls} and {@code client}
 * @param startWithoutCoordinator whether the service starts, and serves queries, if no seed answers
 * @param timeout the default timeout of global transactions
 * @param overloadTolerance how long the service falls behind before it refuses requests; 0 for
 *     never
 * @param resourceName the name of the only, or primary, data source
 * @param dataSource the settings of that data source
 * @param dataSources the settings of data sources by bean name
 * @param joinIncomingRequests false ignores the transaction header of incoming requests
 * @param participantHosts patterns of the hosts that get the transaction header
 * @param externalHosts patterns of the hosts whose calls are outside global transactions
 * @param nonRedirectingTransports patterns of the HTTP request classes that follow no redirect
 * @param independentResultBeans names of the beans that count as {@code @IndependentResult}
 * @param requiresNew what {@code @Transactional(propagation = REQUIRES_NEW)} means
 * @param bestEffortCallbacks prefixes of the names of classes that count as {@link BestEffort}
 * @param sharedResources the thread-bound resources that stay bound during a suspension
 * @param hiddenResources those that a suspension unbinds
 */
@ConfigurationProperties(prefix = "quorate", ignoreUnknownFields = false)
public record QuorateProperties(
    @DefaultValue("true") boolean enabled,
    @DefaultValue List<String> seeds,
    @Nullable Tls tls,
    @Nullable Client client,
    @Nullable File clientFile,
    boolean startWithoutCoordinator,
    @DefaultValue("30s") Duration timeout,
    @DefaultValue("5s") Duration overloadTolerance,
    @Nullable String resourceName,
    @Nullable DataSourceProperties dataSource,
    @DefaultValue Map<String, DataSourceProperties> dataSources,
    @DefaultValue("true") boolean joinIncomingRequests,
    @Nullable List<String> participantHosts,
    @DefaultValue List<String> externalHosts,
    @DefaultValue List<String> nonRedirectingTransports,
    @DefaultValue Gateway gateway,
    @DefaultValue List<String> independentResultBeans,
    @Nullable RequiresNew requiresNew,
    @DefaultValue List<String> bestEffortCallbacks,
    @DefaultValue List<String> sharedResources,
    @DefaultValue List<String> hiddenResources,
    @DefaultValue Tcc tcc) {

  public QuorateProperties {
    ClientConfig.convertTimeoutToMs("quorate.timeout", timeout);
    if (overloadTolerance.isNegative() || overloadTolerance.toHours() > 0) {
      throw new IllegalArgumentException(
          "quorate.overload-tolerance is "
              + overloadTolerance
              + "; it must be from 0 to under 1 h");
    }
  }

  /** The path prefixes that a gateway removes from, or adds to, the calls to this service. */
  public record Gateway(
      @DefaultValue List<String> removedPrefixes, @DefaultValue List<String> addedPrefixes) {}

  /** PEM files for mutual TLS. */
  public record Tls(
      @Nullable File caCertificateFile,
      @Nullable File certificateFile,
      @Nullable File privateKeyFile) {
    ClientConfig.Tls createConfig() {
      return new ClientConfig.Tls(
          requirePath("ca-certificate-file", caCertificateFile),
          requirePath("certificate-file", certificateFile),
          requirePath("private-key-file", privateKeyFile));
    }

    private static Path requirePath(String name, @Nullable File file) {
      if (file == null) {
        throw new IllegalArgumentException("quorate.tls." + name + " is not set");
      }
      return file.toPath();
    }
  }

  /** Overrides of the defaults of {@link ClientConfig}. */
  public record Client(
      @Nullable Duration connectTimeout,
      @Nullable Duration beginTimeout,
      @Nullable Duration requestTimeout,
      @Nullable Duration maxBatchDelay,
      @Nullable Integer maxPendingRequests) {
    void applyTo(ClientConfig.Builder builder) {
      Optional.ofNullable(connectTimeout).ifPresent(builder::setConnectTimeout);
      Optional.ofNullable(beginTimeout).ifPresent(builder::setBeginTimeout);
      Optional.ofNullable(requestTimeout).ifPresent(builder::setRequestTimeout);
      Optional.ofNullable(maxBatchDelay).ifPresent(builder::setMaxBatchDelay);
      Optional.ofNullable(maxPendingRequests).ifPresent(builder::setMaxPendingRequests);
    }
  }

  /**
   * The resource of the try-confirm-cancel actions, and overrides of {@link TccOptions#DEFAULTS}.
   *
   * @param resourceName by default that of the data source, followed by {@code -tcc}
   */
  public record Tcc(
      @Nullable String resourceName,
      @Nullable Integer workerCount,
      @Nullable Duration callbackLease,
      @Nullable Duration firstCancelRepeatDelay) {
    TccOptions createOptions() {
      TccOptions defaults = TccOptions.DEFAULTS;
      return new TccOptions(
          workerCount == null ? defaults.workerCount() : workerCount,
          callbackLease == null ? defaults.callbackLease() : callbackLease,
          firstCancelRepeatDelay == null
              ? defaults.firstCancelRepeatDelay()
              : firstCancelRepeatDelay);
    }
  }

  ParticipantHosts createParticipantHosts() {
    if (participantHosts == null && externalHosts.isEmpty()) {
      throw new IllegalArgumentException(
          "This service has an HTTP or gRPC client. Set quorate.participant-hosts to the hosts that join its transactions, such as *.shop.internal, and quorate.external-hosts to any others that they call. See the upgrade steps in CHANGELOG.md");
    }
    return createListedHosts();
  }

  /** Returns the host lists, which may be empty. */
  public ParticipantHosts createListedHosts() {
    return new ParticipantHosts(
        participantHosts == null ? List.of() : participantHosts,
        externalHosts,
        nonRedirectingTransports);
  }

  ClientConfig createClientConfig(String clientName) {
    if (clientFile != null) {
      if (!seeds.isEmpty() || tls != null || client != null) {
        throw new IllegalArgumentException(
            "quorate.client-file excludes quorate.seeds, quorate.tls and quorate.client");
      }
      return ClientConfig.load(clientFile.toPath(), clientName);
    }
    if (seeds.isEmpty()) {
      throw new IllegalArgumentException(
          "Set quorate.seeds to the address of a Quorate node, such as 127.0.0.1:7450, or set"
              + " quorate.enabled to false");
    }
    ClientConfig.Builder builder =
        ClientConfig.builder()
            .setSeeds(seeds)
            .setClientName(clientName)
            .setTls(tls == null ? null : tls.createConfig());
    if (client != null) {
      client.applyTo(builder);
    }
    return builder.build();
  }
}
