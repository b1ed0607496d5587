package dev.quorate.examples.checkout.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.OutcomeUnknownException;
import dev.quorate.client.QuorateClient;
import dev.quorate.junit.CommitFailure;
import dev.quorate.junit.LocalCluster;
import dev.quorate.junit.QuorateTest;
import dev.quorate.testdatabases.DatabaseProduct;
import dev.quorate.testdatabases.DatabaseServer;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.context.ConfigurableApplicationContext;

/** Tests one participant in this JVM. The test is the initiator. */
@QuorateTest
class WalletServiceTest {
  @Test
  void chargeFollowsAnOutcomeThatTheInitiatorDoesNotLearn(LocalCluster cluster) throws Exception {
    try (DatabaseServer postgresql = DatabaseServer.start(DatabaseProduct.POSTGRESQL);
        QuorateClient initiator = cluster.connectClient();
        ConfigurableApplicationContext context =
            new SpringApplicationBuilder(WalletService.class)
                .profiles("wallet")
                .run(
                    "--server.port=0",
                    "--spring.datasource.url=" + postgresql.createDatabase("wallet"),
                    "--quorate.seeds=" + cluster.getSeed(),
                    "--quorate.client.connect-timeout=60s",
                    "--quorate.client.request-timeout=60s")) {
      WalletService wallet = context.getBean(WalletService.class);

      cluster.failNextCommit(CommitFailure.UNKNOWN_ROLLBACK);
      chargeWithUnknownOutcome(initiator, wallet);
      cluster.waitUntilSettled();
      assertThat(wallet.getBalance(1)).isEqualTo(100);

      cluster.failNextCommit(CommitFailure.UNKNOWN_COMMIT);
      chargeWithUnknownOutcome(initiator, wallet);
      cluster.waitUntilSettled();
      assertThat(wallet.getBalance(1)).isEqualTo(70);
    }
  }

  private static void chargeWithUnknownOutcome(QuorateClient initiator, WalletService wallet) {
    try (GlobalTransaction transaction = initiator.begin(Duration.ofMinutes(1))) {
      wallet.chargeWallet(new WalletService.Payment(1, 1, 30));
      assertThatThrownBy(transaction::commit).isInstanceOf(OutcomeUnknownException.class);
    }
  }
}
