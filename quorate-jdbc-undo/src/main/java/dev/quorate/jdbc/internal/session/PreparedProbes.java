package dev.quorate.jdbc.internal.session;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.jdbc.internal.product.TableName;
import java.sql.Connection;
import java.time.OffsetDateTime;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@link dev.quorate.jdbc.internal.dialect.DefinitionProbes probes} of one driver connection.
 */
final class PreparedProbes {
  /** Data sources that share a pool must agree on which probe has which number. */
  private static final Cache<Connection, PreparedProbes> BY_CONNECTION =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();

  /** The probe of one table. */
  static final class Probe {
    final int number;

    /** Of the definition that the table has while the probe succeeds; null if unknown. */
    @Nullable String signature;

    private Probe(int number) {
      this.number = number;
    }
  }

  private static final int FIRST_TABLE_NUMBER = 2;

  /** The size of pgJDBC's statement cache. */
  private static final int MAX_STAMP_COUNT = 256;

  private static final int MAX_SCRIPT_LENGTH = 16_384;

  /**
   * Numbered like probes, so that whatever runs probes can run them. Their signature is their SQL.
   */
  private final Probe timeoutReset = new Probe(0);

  private final Probe timeoutSetting = new Probe(1);
  private final Map<TableName, Probe> probes = new HashMap<>();

  /**
   * Under a fixed snapshot of PostgreSQL, the stamp of the plan that last passed each script's
   * definition check.
   */
  private final Map<String, OffsetDateTime> planStamps = new HashMap<>();

  private PreparedProbes() {}

  static PreparedProbes forConnection(Connection driverConnection) {
    PreparedProbes probes = BY_CONNECTION.policy().getIfPresentQuietly(driverConnection);
    return probes != null
        ? probes
        : BY_CONNECTION.get(driverConnection, connection -> new PreparedProbes());
  }

  Probe getProbe(TableName table) {
    return probes.computeIfAbsent(table, absent -> new Probe(FIRST_TABLE_NUMBER + probes.size()));
  }

  Probe getTimeoutSetting() {
    return timeoutSetting;
  }

  Probe getTimeoutReset() {
    return timeoutReset;
  }

  boolean hasPlanStamp(String script, OffsetDateTime stamp) {
    return stamp.equals(planStamps.get(script));
  }

  void putPlanStamp(String script, OffsetDateTime stamp) {
    if (planStamps.size() >= MAX_STAMP_COUNT) {
      planStamps.clear();
    }
    if (script.length() <= MAX_SCRIPT_LENGTH) {
      planStamps.put(script, stamp);
    }
  }
}
