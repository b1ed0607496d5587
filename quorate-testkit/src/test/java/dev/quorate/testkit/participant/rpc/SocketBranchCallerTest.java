package dev.quorate.testkit.participant.rpc;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.workload.WorkloadSource;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
final class SocketBranchCallerTest {
  private static final int THREAD_COUNT = 2;
  private static final int INSTANCES_PER_MACHINE = 4;

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 2", "3, 3"})
  void machineHasOneConnectionUnlessAThreadWouldHaveNone(int machineCount, int expectedCount)
      throws Exception {
    Catalog catalog =
        new Catalog(
            WorkloadSource.fromText(Files.readString(Path.of("../workloads/checkout.toml")))
                .parseWorkload());
    InetAddress loopback = InetAddress.getLoopbackAddress();
    List<BranchServer> servers = new ArrayList<>();
    List<InetSocketAddress> addresses = new ArrayList<>();
    try (SocketBranchCaller caller = new SocketBranchCaller(catalog, THREAD_COUNT)) {
      for (int index = 0; index < machineCount; index++) {
        servers.add(new BranchServer(new InetSocketAddress(loopback, 0), 1, (_, _, _) -> {}));
        addresses.add(
            new InetSocketAddress(
                InetAddress.getByAddress("machine-" + index, loopback.getAddress()),
                servers.getLast().getAddress().getPort()));
      }

      caller.setAddresses(
          IntStream.range(0, machineCount * INSTANCES_PER_MACHINE)
              .boxed()
              .collect(
                  toMap(index -> index, index -> addresses.get(index / INSTANCES_PER_MACHINE))));

      assertThat(caller.countConnections()).isEqualTo(expectedCount);
    } finally {
      servers.forEach(BranchServer::close);
    }
  }
}
