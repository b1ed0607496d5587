package dev.quorate.spring;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.TransactionContext;
import dev.quorate.protocol.TransactionIds;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.annotation.Import;

class HotResourceTest {
  @EnableAutoConfiguration
  @Import(Checkout.class)
  static class Service {}

  static class Checkout {
    @GlobalTransactional(hotResource = "'stock-' + #p0")
    public int getHomeGroupId(Object shard) {
      return TransactionIds.getGroupId(
          requireNonNull(TransactionContext.getCurrent()).getTransactionId());
    }
  }

  @Test
  void hotResourceSelectsTheHomeGroup(@TempDir Path directory) {
    try (var application =
        Applications.startWithEntryTable(Service.class, directory, "hot-resource")) {
      Checkout checkout = application.getBean(Checkout.class);
      List<Integer> groupIds = IntStream.of(0, 1, 0).mapToObj(checkout::getHomeGroupId).toList();

      assertThat(groupIds.get(0)).isEqualTo(groupIds.get(2)).isNotEqualTo(groupIds.get(1));
      assertThat(checkout.getHomeGroupId(null)).isNotNegative();
      assertThatThrownBy(() -> checkout.getHomeGroupId("a b"))
          .hasMessageContaining("invalid hotResource");
    }
  }
}
