package dev.quorate.spring.internal.jdbc;

import com.zaxxer.hikari.HikariConfigMXBean;
import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.spring.internal.jdbc.DataSourceProperties.PhaseTwoAccount;
import javax.sql.DataSource;
import org.springframework.boot.jdbc.DataSourceUnwrapper;

/** The pools of separate phase-two accounts. Only they need HikariCP on the class path. */
final class PhaseTwoPools {
  private PhaseTwoPools() {}

  /** Copies the settings of {@code pool}, because they include the schema and TLS. */
  static DataSource createPool(DataSource pool, PhaseTwoAccount account, String resourceName) {
    HikariDataSource original =
        DataSourceUnwrapper.unwrap(pool, HikariConfigMXBean.class, HikariDataSource.class);
    if (original == null) {
      throw new IllegalArgumentException(
          "The phase-two account of resource %s needs a HikariCP pool, not a %s"
              .formatted(resourceName, pool.getClass().getName()));
    }
    HikariDataSource copy = copyPool(original, "quorate-phase-two-" + resourceName);
    if (account.username() != null) {
      copy.setUsername(account.username());
      copy.setPassword(account.password());
    }
    if (account.url() != null) {
      copy.setJdbcUrl(account.url());
    }
    return copy;
  }

  /** The copy opens connections only on demand. */
  static HikariDataSource copyPool(HikariDataSource original, String poolName) {
    HikariDataSource copy = new HikariDataSource();
    original.copyStateTo(copy);
    copy.setPoolName(poolName);
    copy.setMinimumIdle(0);
    return copy;
  }

  static void closePool(DataSource pool) {
    ((HikariDataSource) pool).close();
  }
}
