package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.annotation.Bean;
import org.springframework.jdbc.datasource.DataSourceTransactionManager;
import org.springframework.transaction.support.DefaultTransactionStatus;
import org.springframework.transaction.support.TransactionTemplate;

/** The subclass that replaces a transaction manager has all of its state. */
class TransactionManagerCopyTest {
  /** Like {@code KafkaTransactionManager}, it keeps its resource factory in a final field. */
  static class RecordingManager extends DataSourceTransactionManager {
    private static final long serialVersionUID = 1;
    private final ArrayList<String> calls = new ArrayList<>();

    RecordingManager(DataSource source) {
      super(source);
    }

    @Override
    protected void doCommit(DefaultTransactionStatus status) {
      calls.add("commit");
      super.doCommit(status);
    }
  }

  static class InheritingManager extends RecordingManager {
    private static final long serialVersionUID = 1;

    InheritingManager(DataSource source) {
      super(source);
    }
  }

  @EnableAutoConfiguration
  static class Service {
    @Bean
    RecordingManager transactionManager(DataSource source) {
      return new InheritingManager(source);
    }
  }

  @Test
  void managerKeepsItsFinalFields(@TempDir Path directory) {
    try (var application =
        Applications.startWithEntryTable(Service.class, directory, "manager-copy")) {
      RecordingManager manager = application.getBean(RecordingManager.class);

      new TransactionTemplate(manager).executeWithoutResult(status -> {});

      assertThat(manager.calls).containsExactly("commit");
    }
  }
}
