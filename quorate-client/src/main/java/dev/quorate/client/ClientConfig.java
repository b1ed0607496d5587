package dev.quorate.client;

import dev.quorate.protocol.Batching;
import dev.quorate.protocol.Limits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a client. Create them with {@link #builder} or {@link #load}.
 *
 * @param seeds addresses of any nodes of the cluster; one that is reachable is enough
 * @param clientName a name for the nodes' logs and the console
 * @param tls the files for mutual TLS, or null for plain text, which nodes offer only on loopback
 * @param connectTimeout how long {@link QuorateClient#connect} tries the seeds
 * @param beginTimeout how long a begin looks for a group with a leader
 * @param requestTimeout how long a request, apart from its lock wait, waits for its reply
 * @param lockWait how long an acquire waits in lock queues by default
 * @param maxBatchDelay the longest time that a request waits to share a frame with others
 * @param maxPendingRequests the unanswered requests per group past which new work is refused
 */
public record ClientConfig(
    List<ServerAddress> seeds,
    String clientName,
    @Nullable Tls tls,
    Duration connectTimeout,
    Duration beginTimeout,
    Duration requestTimeout,
    Duration lockWait,
    Duration maxBatchDelay,
    int maxPendingRequests) {
  private static final int MAX_CLIENT_NAME_LENGTH = 128;
  static final int MAX_BATCH_DELAY_US = 50_000;
  private static final Duration MAX_BATCH_DELAY = Duration.ofNanos(1_000L * MAX_BATCH_DELAY_US);

  public ClientConfig {
    seeds = List.copyOf(seeds);
    require(!seeds.isEmpty(), "seeds must list at least one address");
    require(
        clientName.length() <= MAX_CLIENT_NAME_LENGTH
            && clientName.chars().noneMatch(Character::isISOControl),
        "clientName must have at most 128 characters and no control characters");
    convertTimeoutToMs("connectTimeout", connectTimeout);
    convertTimeoutToMs("beginTimeout", beginTimeout);
    convertTimeoutToMs("requestTimeout", requestTimeout);
    convertTimeoutToMs("lockWait", lockWait);
    require(
        !maxBatchDelay.isNegative() && maxBatchDelay.compareTo(MAX_BATCH_DELAY) <= 0,
        "maxBatchDelay must be 0 to 50 ms, but is " + maxBatchDelay);
    require(
        maxPendingRequests > 0,
        "maxPendingRequests must be positive, but is " + maxPendingRequests);
  }

  /**
   * PEM files for mutual TLS.
   *
   * @param caCertificateFile the authorities that sign the nodes' certificates
   * @param certificateFile this service's certificate chain
   * @param privateKeyFile this service's unencrypted PKCS #8 key
   */
  public record Tls(Path caCertificateFile, Path certificateFile, Path privateKeyFile) {}

  public static Builder builder() {
    return new Builder();
  }

  /**
   * Reads a TOML file. Relative paths in it are resolved against its directory.
   *
   * @throws IllegalArgumentException if it is unreadable or has an unknown or invalid field
   */
  public static ClientConfig load(Path file) {
    return ClientConfigFile.read(file, builder());
  }

  /** Like {@link #load(Path)}, with {@code defaultClientName} if the file has no name. */
  public static ClientConfig load(Path file, String defaultClientName) {
    return ClientConfigFile.read(file, builder().setClientName(defaultClientName));
  }

  /**
   * Returns {@code timeout} in milliseconds.
   *
   * @throws IllegalArgumentException naming {@code parameterName} unless it is 1 ms to 1 hour
   */
  public static int convertTimeoutToMs(String parameterName, Duration timeout) {
    long seconds = timeout.toSeconds();
    long timeoutMs = seconds < 0 || seconds > Limits.MAX_TIMEOUT_MS ? -1 : timeout.toMillis();
    if (timeoutMs < 1 || timeoutMs > Limits.MAX_TIMEOUT_MS) {
      throw new IllegalArgumentException(
          parameterName + " must be 1 to " + Limits.MAX_TIMEOUT_MS + " ms, but is " + timeout);
    }
    return (int) timeoutMs;
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }

  /** Starts with the defaults; only the seeds are required. */
  public static final class Builder {
    private List<ServerAddress> seeds = List.of();
    private String clientName = "client";
    private @Nullable Tls tls;
    private Duration connectTimeout = Duration.ofSeconds(10);
    private Duration beginTimeout = Duration.ofMillis(700);
    private Duration requestTimeout = Duration.ofSeconds(5);
    private Duration lockWait = Duration.ofSeconds(10);
    private Duration maxBatchDelay = Duration.ofMillis(Batching.MAX_FRAME_DELAY_MS);
    private int maxPendingRequests = 100_000;

    private Builder() {}

    /** Sets the seeds, each in the form that {@link ServerAddress#parse} accepts. */
    public Builder setSeeds(List<String> addresses) {
      seeds = addresses.stream().map(ServerAddress::parse).toList();
      return this;
    }

    public Builder setSeeds(String... addresses) {
      return setSeeds(Arrays.asList(addresses));
    }

    public Builder setClientName(String clientName) {
      this.clientName = clientName;
      return this;
    }

    public Builder setTls(@Nullable Tls tls) {
      this.tls = tls;
      return this;
    }

    public Builder setConnectTimeout(Duration connectTimeout) {
      this.connectTimeout = connectTimeout;
      return this;
    }

    public Builder setBeginTimeout(Duration beginTimeout) {
      this.beginTimeout = beginTimeout;
      return this;
    }

    public Builder setRequestTimeout(Duration requestTimeout) {
      this.requestTimeout = requestTimeout;
      return this;
    }

    public Builder setLockWait(Duration lockWait) {
      this.lockWait = lockWait;
      return this;
    }

    public Builder setMaxBatchDelay(Duration maxBatchDelay) {
      this.maxBatchDelay = maxBatchDelay;
      return this;
    }

    public Builder setMaxPendingRequests(int maxPendingRequests) {
      this.maxPendingRequests = maxPendingRequests;
      return this;
    }

    public ClientConfig build() {
      return new ClientConfig(
          seeds,
          clientName,
          tls,
          connectTimeout,
          beginTimeout,
          requestTimeout,
          lockWait,
          maxBatchDelay,
          maxPendingRequests);
    }
  }
}
