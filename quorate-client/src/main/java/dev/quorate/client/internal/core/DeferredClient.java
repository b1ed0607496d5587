package dev.quorate.client.internal.core;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.LoggedDeclarations;
import dev.quorate.client.PhaseTwoHandler;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.client.Resource;
import dev.quorate.client.TransactionContext;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.Timeouts;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Discovers the cluster in the background. Its client and resources fail each request with {@link
 * ErrorCode#UNAVAILABLE} until then, and forward every call afterwards. Thread-safe.
 */
public final class DeferredClient {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeferredClient.class);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(Timeouts.OUTAGE_MS);

  /** Handles a call that precedes the discovery. */
  private interface Fallback {
    @Nullable Object handleCall(Method method, List<Object> arguments);
  }

  private final ClientConfig config;
  private final ClientEnvironment environment;
  private final int clientIndex;
  private final CompletableFuture<QuorateClient> client = new CompletableFuture<>();
  private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
  private volatile String lastFailure;
  private @Nullable String expectedClusterId;

  /** {@code failure} ended the first discovery. */
  public DeferredClient(
      ClientConfig config, ClientEnvironment environment, int clientIndex, Exception failure) {
    this.config = config;
    this.environment = environment;
    this.clientIndex = clientIndex;
    lastFailure = String.valueOf(failure.getMessage());
  }

  /** Starts the next discovery, and returns the client. */
  public QuorateClient startDiscovery() {
    scheduleDiscovery(lastFailure);
    return createProxy(QuorateClient.class, client, this::handleClientCall);
  }

  /** Returns a future that completes once the client is closed. */
  public CompletableFuture<Boolean> getTermination() {
    return termination;
  }

  private void scheduleDiscovery(String failure) {
    lastFailure = failure;
    if (!termination.isDone()) {
      LOGGER.warn("The client is not connected, and keeps trying: {}", failure);
      environment.execute(() -> environment.schedule(RETRY_DELAY_NANOS, this::discoverCluster));
    }
  }

  private void discoverCluster() {
    var unused =
        ClientCore.connectAsync(config, environment, clientIndex)
            .whenComplete(
                (core, failure) -> {
                  if (failure == null) {
                    acceptClient(core);
                  } else {
                    scheduleDiscovery(String.valueOf(failure.getMessage()));
                  }
                });
  }

  /** Another cluster would know none of the writers of this instance's databases. */
  private synchronized void acceptClient(ClientCore core) {
    if (termination.isDone()
        || (expectedClusterId != null && !expectedClusterId.equals(core.getClusterId()))) {
      core.abort();
      scheduleDiscovery(
          "The seeds belong to cluster %s, but the database to cluster %s"
              .formatted(core.getClusterId(), expectedClusterId));
      return;
    }
    var unused = core.getTermination().thenRun(() -> termination.complete(true));
    core.allowDeferredStart();
    client.complete(core);
    LOGGER.info("The client has connected to cluster {}", core.getClusterId());
  }

  private @Nullable Object handleClientCall(Method method, List<Object> arguments) {
    return switch (method.getName()) {
      case "getClusterId" -> expectedClusterId == null ? failCall(method) : expectedClusterId;
      case "expectClusterId" -> {
        if (expectedClusterId == null) {
          expectedClusterId = (String) arguments.get(0);
        }
        yield null;
      }
      case "reportWriteRefusal" -> null;
      case "getFormatVersion" -> FormatVersions.V3;
      case "allowsDeferredStart" -> true;
      case "getEventLoop" -> environment;
      case "openResource" ->
          openResource((ResourceName) arguments.get(0), (PhaseTwoHandler) arguments.get(1));
      case "close", "abort" -> termination.complete(true);
      case "abortTransaction", "abortTransactionAsync" -> failTransaction(method, arguments);
      default -> failCall(method);
    };
  }

  private Resource openResource(ResourceName name, PhaseTwoHandler handler) {
    CompletableFuture<Resource> resource =
        client.thenApply(core -> core.openResource(name, handler));
    return createProxy(
        Resource.class,
        resource,
        (method, arguments) ->
            switch (method.getName()) {
              case "getName" -> name;
              case "getDeclarations" -> LoggedDeclarations.NONE;
              case "getFormatVersion" -> FormatVersions.V3;
              case "getReadPosition", "getMinCheckpoint" -> 0L;
              case "witnessTerm" ->
                  resource.thenAccept(opened -> opened.witnessTerm((Long) arguments.get(0)));
              case "close" -> resource.thenAccept(Resource::close);
              case "openBranch" -> failTransaction(method, arguments);
              default -> failCall(method);
            });
  }

  private Object failTransaction(Method method, List<Object> arguments) {
    ((TransactionContext) arguments.get(0)).markRollbackOnly("its client is not connected");
    return failCall(method);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The proxy returns it as a future.
  private Object failCall(Method method) {
    QuorateException failure =
        termination.isDone()
            ? new QuorateException(ErrorCode.CLOSED, "The client is closed")
            : new QuorateException(
                ErrorCode.UNAVAILABLE, "The client is not connected yet: " + lastFailure);
    if (method.getReturnType() == CompletableFuture.class) {
      return CompletableFuture.failedFuture(failure);
    }
    throw failure;
  }

  @SuppressWarnings("ReferenceEquality") // It implements equals.
  private <T> T createProxy(Class<T> type, CompletableFuture<T> target, Fallback fallback) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              if (method.getDeclaringClass() == Object.class) {
                return method.getName().equals("equals")
                    ? proxy == requireNonNull(arguments)[0]
                    : method.invoke(target);
              }
              if (!target.isDone()) {
                synchronized (this) {
                  if (!target.isDone()) {
                    return fallback.handleCall(
                        method, arguments == null ? List.of() : List.of(arguments));
                  }
                }
              }
              try {
                return method.invoke(target.join(), arguments);
              } catch (InvocationTargetException failure) {
                throw requireNonNull(failure.getCause());
              }
            }));
  }
}
