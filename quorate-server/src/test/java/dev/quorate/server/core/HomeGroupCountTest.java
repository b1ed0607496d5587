package dev.quorate.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.config.Address;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.wire.NodeMetadata;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HomeGroupCountTest {
  @ParameterizedTest
  @CsvSource({"12, 1, 0", "12, 4, 0", "96, 1, 12", "96, 3, 18", "192, 5, 15", "48, 16, 0"})
  void homeGroupsFillWholeRoundsOfLoops(int groupCount, int loopCount, int expectedCount) {
    assertThat(createDirectory(groupCount, loopCount).getTopology().getHomeGroupCount())
        .isEqualTo(expectedCount);
  }

  @Test
  void allGroupsAreHomesOnceOneIsAdded() {
    ClusterDirectory directory = createDirectory(96, 1);
    directory.setGroupCount(97);

    assertThat(directory.getTopology().getHomeGroupCount()).isZero();
  }

  private static ClusterDirectory createDirectory(int groupCount, int loopCount) {
    List<Address> addresses =
        IntStream.rangeClosed(1, 3).mapToObj(port -> new Address("localhost", port)).toList();
    NodeConfig config =
        NodeConfig.create(1, Path.of("unused"), ClusterConfig.create(addresses, groupCount, 3));
    ClusterDirectory directory = new ClusterDirectory(config, NodeMetadata.getDefaultInstance());
    directory.setLoopCount(loopCount);
    return directory;
  }
}
