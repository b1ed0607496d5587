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

  private record Generation(Schema schema, long version, long verificationNanos) {}

  private final Dialect dialect;
  private final Declarations declarations;
  private final @Nullable String versionSql;
  private volatile Generation current;

  public Catalog(Dialect dialect, Declarations declarations) {
    this.dialect = dialect;
    this.declarations = declarations;
    versionSql = dialect.getSchemaVersionSql().orElse(null);
    current = new Generation(new Schema(dialect, declarations), UNKNOWN_VERSION, System.nanoTime());
  }

  public Schema getSchema() {
    Generation generation = current;
    return System.nanoTime() - generation.verificationNanos > MAX_AGE_NANOS
        ? invalidateSchema()
        : generation.schema;
  }

  /** Discards all definitions and returns the new, empty generation. */
  public Schema invalidateSchema() {
    // What is loaded from now on is of the last known version, unless the version has changed.
    return publishSchema(new Schema(dialect, declarations), current.version);
  }

  /** Returns definitions of the database's schema version, if it has one. */
  public Schema getVerifiedSchema(Session session) throws SQLException {
    if (versionSql == null) {
      return getSchema();
    }
    long version =
        session.executeQuery(
            new SqlBuilder(versionSql), rows -> rows.next() ? rows.getLong(1) : UNKNOWN_VERSION);
    Generation generation = current;
    if (generation.version != version) {
      return publishSchema(new Schema(dialect, declarations), version);
    }
    return System.nanoTime() - generation.verificationNanos > MAX_AGE_NANOS / 2
        ? publishSchema(generation.schema, version)
        : generation.schema;
  }

  private Schema publishSchema(Schema schema, long version) {
    current = new Generation(schema, version, System.nanoTime());
    return schema;
  }
}
