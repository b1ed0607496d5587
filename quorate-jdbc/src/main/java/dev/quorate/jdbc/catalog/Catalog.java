package dev.quorate.jdbc.catalog;

import dev.quorate.jdbc.dialect.Dialect;
import dev.quorate.jdbc.session.Session;
import dev.quorate.jdbc.session.SqlBuilder;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Holds the current generation of a database's cached definitions. Thread-safe. */
public final class Catalog {
  /** Bounds how long a new index or trigger stays unnoticed without a schema version. */
  private static final long MAX_AGE_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long UNKNOWN_VERSION = Long.MIN_VALUE;

  private record Generation(Schema schema, long version, long creationNanos) {}

  private final Dialect dialect;
  private final Declarations declarations;
  private final @Nullable String versionSql;
  private volatile Generation current;

  public Catalog(Dialect dialect, Declarations declarations) {
    this.dialect = dialect;
    this.declarations = declarations;
    versionSql = dialect.getSchemaVersionSql().orElse(null);
    current = createGeneration(UNKNOWN_VERSION);
  }

  public Schema getSchema() {
    Generation generation = current;
    if (generation.version == UNKNOWN_VERSION
        && System.nanoTime() - generation.creationNanos > MAX_AGE_NANOS) {
      return invalidateSchema();
    }
    return generation.schema;
  }

  /** Discards all definitions and returns the new, empty generation. */
  public Schema invalidateSchema() {
    Generation generation = createGeneration(UNKNOWN_VERSION);
    current = generation;
    return generation.schema;
  }

  /**
   * Returns definitions of the database's schema version, if it has one, in a write transaction.
   */
  public Schema getVerifiedSchema(Session session) throws SQLException {
    if (versionSql == null) {
      return getSchema();
    }
    long version =
        session.executeQuery(
            new SqlBuilder(versionSql), rows -> rows.next() ? rows.getLong(1) : UNKNOWN_VERSION);
    Generation generation = current;
    if (generation.version != version) {
      generation = createGeneration(version);
      current = generation;
    }
    return generation.schema;
  }

  private Generation createGeneration(long version) {
    return new Generation(new Schema(dialect, declarations), version, System.nanoTime());
  }
}
