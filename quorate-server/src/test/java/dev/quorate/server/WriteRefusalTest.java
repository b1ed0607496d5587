package dev.quorate.server;

import static dev.quorate.server.CheckoutDriver.TIMEOUT;
import static dev.quorate.server.CheckoutDriver.configureClient;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.DatabaseIdentity;
import dev.quorate.protocol.ResourceName;
import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.admin.Problem;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteRefusalTest {
  @Test
  void refusalOfAnIdleDatabaseMakesTheClusterUnhealthy(@TempDir Path directory) throws IOException {
    ResourceName name = new ResourceName("stock-0");
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1, 1);
        CheckoutDriver driver = new CheckoutDriver(configureClient(cluster.getSeeds()))) {
      driver
          .getClient()
          .claimDatabase(
              name, new DatabaseIdentity("server", "endpoint", 0, DatabaseIdentity.Role.PRIMARY));

      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                driver.getClient().reportWriteRefusal(name, "it has no synchronous standby");
                ClusterStatus status = cluster.getAdminClient().getClusterStatus();
                assertThat(status.describeHealth()).isEqualTo("unhealthy");
                assertThat(status.listProblems())
                    .map(Problem::description)
                    .containsExactly("stock-0 takes no writes: it has no synchronous standby");
              });
    }
  }
}
