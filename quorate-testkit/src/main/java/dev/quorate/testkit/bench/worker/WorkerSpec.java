package dev.quorate.testkit.bench.worker;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.ClientRuntime;
import dev.quorate.testkit.participant.ClientFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a service or load process is started with.
 *
 * @param eventLoopCount threads that its clients share
 */
public record WorkerSpec(
    RunSpec run, String clientFile, String historyDirectory, int eventLoopCount) {
  /** Above any {@code max_begin_ms} in use, so that a slow begin is measured instead of refused. */
  private static final Duration BEGIN_TIMEOUT = Duration.ofSeconds(5);

  /** A process may be restarted while the coordinators are down. */
  private static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(10);

  Path getHistoryPath() {
    return Path.of(historyDirectory);
  }

  List<ClientFactory> createClientFactoryPerLoop() {
    return Stream.generate(this::createClientFactory).limit(eventLoopCount).toList();
  }

  /** The runtime lives as long as the process. */
  private ClientFactory createClientFactory() {
    ClientConfig base = ClientConfig.load(Path.of(clientFile));
    ClientRuntime runtime = ClientRuntime.create(1);
    return clientName ->
        runtime.connect(
            ClientConfig.builder()
                .setSeeds(base.seeds().stream().map(String::valueOf).toList())
                .setTls(base.tls())
                .setLockWait(base.lockWait())
                .setMaxBatchDelay(base.maxBatchDelay())
                .setClientName(clientName)
                .setBeginTimeout(BEGIN_TIMEOUT)
                .setConnectTimeout(CONNECT_TIMEOUT)
                .build());
  }
}
