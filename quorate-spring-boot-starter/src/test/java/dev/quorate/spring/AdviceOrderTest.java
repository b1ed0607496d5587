package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.annotation.Import;
import org.springframework.transaction.annotation.EnableTransactionManagement;
import org.springframework.transaction.annotation.Transactional;

/** A method's global transaction encloses its local one, whichever order Spring's advice has. */
class AdviceOrderTest {
  @EnableAutoConfiguration
  @EnableTransactionManagement(order = 0)
  @Import({Transactions.class, Ledger.class})
  static class Service {}

  static class Ledger {
    @GlobalTransactional(propagation = GlobalTransactional.Propagation.NOT_SUPPORTED)
    @Transactional
    public void insertAndFail(DataSource database) {
      Applications.insertEntry(database, "half");
      throw new IllegalStateException("Intended failure");
    }
  }

  @Test
  void methodWithBothAnnotationsKeepsItsLocalTransaction(@TempDir Path directory) throws Exception {
    try (var application =
        Applications.startWithEntryTable(Service.class, directory, "advice-order")) {
      Transactions transactions = application.getBean(Transactions.class);
      DataSource database = application.getBean(DataSource.class);

      transactions.runGlobal(
          () ->
              assertThatThrownBy(() -> application.getBean(Ledger.class).insertAndFail(database))
                  .hasMessage("Intended failure"));
      transactions.runGlobalAndLocal(() -> Applications.insertEntry(database, "both"));

      assertThat(Applications.readSettledEntries(database)).containsExactly("both");
    }
  }
}
