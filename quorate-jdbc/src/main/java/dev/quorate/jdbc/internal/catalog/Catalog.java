package dev.quorate.jdbc.internal.catalog;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.TableName;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds the current generation of a database's cached definitions. Thread-safe. */
public final class Catalog {
  /** Without a schema version, bounds the age of what no write verifies, such as privileges. */
  private static final long MAX_AGE_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long REFRESH_AGE_NANOS = MAX_AGE_NANOS * 3 / 4;

  private static final String UNKNOWN_VERSION = "";

  private record Generation(Schema schema, String version, long verificationNanos) {}

  /** The successor of {@code source}, which is filled while that is still in use. */
  private record Refresh(
      Generation source, Generation successor, Deque<TableName> remainingTables) {}

  /** Has the same {@code declarations} object until {@code source} is replaced. */
  private record ReplicaView(Declarations source, Declarations declarations) {
    ReplicaView(Declarations source) {
      this(source, source.createReplicaView());
    }

    @SuppressWarnings("ReferenceEquality") // Each change creates another instance.
    ReplicaView updateSource(Declarations newSource) {
      return newSource == source ? this : new ReplicaView(newSource);
    }
  }

  private final Dialect dialect;
  private final Supplier<Declarations> declarations;
  private final @Nullable String versionSql;
  private final CodeGuards codeGuards;
  private final AtomicBoolean isRefreshing = new AtomicBoolean();
  private final AtomicReference<Generation> current = new AtomicReference<>();
  private volatile @Nullable Refresh refresh;

  public Catalog(Dialect dialect, Declarations declarations) {
    this(dialect, () -> declarations);
  }

  /** Another result of {@code declarations} replaces the generation. */
  public Catalog(Dialect dialect, Supplier<Declarations> declarations) {
    this.dialect = dialect;
    this.declarations = declarations;
    codeGuards = new CodeGuards(dialect);
    versionSql = dialect.getSchemaVersionSql().orElse(null);
    publishSchema(new Schema(dialect, declarations.get()), UNKNOWN_VERSION);
  }

  /** Returns a catalog with the same declarations, for a replica whose definitions may lag. */
  public Catalog createReplicaCatalog(Dialect replicaDialect) {
    AtomicReference<ReplicaView> cachedView =
        new AtomicReference<>(new ReplicaView(declarations.get()));
    return new Catalog(
        replicaDialect,
        () -> cachedView.updateAndGet(view -> view.updateSource(declarations.get())).declarations);
  }

  public Schema getSchema() {
    Generation generation = getGeneration();
    long nowNanos = System.nanoTime();
    if (nowNanos - generation.verificationNanos <= MAX_AGE_NANOS) {
      return generation.schema;
    }
    current.compareAndSet(generation, ensureRefresh(generation, nowNanos).successor);
    return getGeneration().schema;
  }

  /**
   * Reloads the definitions in use shortly before they expire, one table per call and one caller at
   * a time. Otherwise every busy thread would wait for catalog queries at the same moment.
   */
  public void refreshIfDue(SessionSupplier sessions) throws SQLException {
    if (versionSql != null) {
      return;
    }
    Generation generation = getGeneration();
    long startNanos = System.nanoTime();
    long ageNanos = startNanos - generation.verificationNanos;
    if (ageNanos > REFRESH_AGE_NANOS
        && ageNanos <= MAX_AGE_NANOS
        && isRefreshing.compareAndSet(false, true)) {
      try {
        Refresh pending = ensureRefresh(generation, startNanos);
        TableName name = pending.remainingTables.poll();
        if (name != null) {
          sessions
              .getSession()
              .readDefinitions(connection -> pending.successor.schema.loadTable(connection, name));
        }
        if (pending.remainingTables.isEmpty()) {
          // An invalidation in the meantime wins, because the reload may predate its cause.
          current.compareAndSet(generation, pending.successor);
        }
      } catch (SQLFeatureNotSupportedException refusal) {
        invalidateSchema(); // Only the statements on the refused table should fail.
      } finally {
        isRefreshing.set(false);
      }
    }
  }

  public CodeGuards getCodeGuards() {
    return codeGuards;
  }

  public boolean hasReservableColumns() {
    return !declarations.get().counters().isEmpty();
  }

  /** Returns the declarations under which statements are planned now. */
  public Agreement getAgreement() {
    return declarations.get().agreement();
  }

  /**
   * Returns whether a statement that was planned under {@code agreement} may lack locks or read
   * keys.
   */
  public boolean isOutdated(Agreement agreement) {
    return agreement.epoch() != getAgreement().epoch();
  }

  /** Discards all definitions and returns the new, empty generation. */
  public Schema invalidateSchema() {
    codeGuards.invalidateGuards();
    // What is loaded from now on is of the last known version, unless the version has changed.
    return publishSchema(new Schema(dialect, declarations.get()), getGeneration().version);
  }

  /** Returns definitions of the database's schema version, if it has one. */
  public Schema getVerifiedSchema(Session session) throws SQLException {
    if (versionSql == null) {
      return getSchema();
    }
    String version =
        session.executeQuery(
            new SqlBuilder(versionSql), rows -> rows.next() ? rows.getString(1) : UNKNOWN_VERSION);
    Generation generation = getGeneration();
    if (!generation.version.equals(version) || generation.schema.hasOtherVersion(version)) {
      return publishSchema(new Schema(dialect, declarations.get()), version);
    }
    return System.nanoTime() - generation.verificationNanos > MAX_AGE_NANOS / 2
        ? publishSchema(generation.schema, version)
        : generation.schema;
  }

  private Refresh ensureRefresh(Generation source, long nowNanos) {
    Refresh pending = refresh;
    if (pending == null
        || !pending.source.equals(source)
        || nowNanos - pending.successor.verificationNanos > MAX_AGE_NANOS) {
      pending =
          new Refresh(
              source,
              new Generation(new Schema(dialect, declarations.get()), source.version, nowNanos),
              new ArrayDeque<>(source.schema.getUsedTables()));
      refresh = pending;
    }
    return pending;
  }

  private Generation getGeneration() {
    Generation generation = requireNonNull(current.get());
    Declarations latest = declarations.get();
    if (generation.schema.hasDeclarations(latest)) {
      return generation;
    }
    Generation successor =
        new Generation(new Schema(dialect, latest), generation.version, System.nanoTime());
    return current.compareAndSet(generation, successor) ? successor : getGeneration();
  }

  private Schema publishSchema(Schema schema, String version) {
    current.set(new Generation(schema, version, System.nanoTime()));
    return schema;
  }
}
