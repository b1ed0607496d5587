package dev.quorate.jdbc.internal.catalog;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.SchemaVersion;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds the current generation of a database's cached definitions. Thread-safe. */
public final class Catalog {
  /** Without a schema version, bounds the age of what no write verifies, such as privileges. */
  public static final long MAX_AGE_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long REFRESH_AGE_NANOS = MAX_AGE_NANOS * 3 / 4;

  /** A schema is reloaded after this time even if the catalog's fingerprint is unchanged. */
  private static final long MAX_RETENTION_NANOS = Duration.ofMinutes(5).toNanos();

  /** The catalog's fingerprint before a refresh loaded a schema, and the time of that. */
  private record Preload(String fingerprint, long timeNanos) {}

  /** {@code isRefreshDue} is true until a refresh of this generation has started. */
  private record Generation(
      Schema schema,
      SchemaVersion version,
      long verificationNanos,
      @Nullable Preload preload,
      AtomicBoolean isRefreshDue) {
    Generation(Schema schema, SchemaVersion version, long verificationNanos) {
      this(schema, version, verificationNanos, null, new AtomicBoolean(true));
    }
  }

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
  private final SchemaClaims claims;
  private final CodeGuards codeGuards;
  private final IdentityMarks.History identities = new IdentityMarks.History();
  private final KeyHints keyHints = new KeyHints();
  private final AtomicReference<Generation> current = new AtomicReference<>();
  private volatile @Nullable CatalogRefresher refresher;

  public Catalog(Dialect dialect, Declarations declarations) {
    this(dialect, () -> declarations, SchemaClaims.NONE);
  }

  /** Another result of {@code declarations} replaces the generation. */
  public Catalog(Dialect dialect, Supplier<Declarations> declarations, SchemaClaims claims) {
    this.claims = claims;
    this.dialect = dialect;
    this.declarations = declarations;
    codeGuards = new CodeGuards(dialect);
    publishSchema(
        new Schema(dialect, declarations.get(), claims, identities), SchemaVersion.UNKNOWN);
  }

  /** Returns a catalog with the same declarations, for a replica whose definitions may lag. */
  public Catalog createReplicaCatalog(Dialect replicaDialect) {
    AtomicReference<ReplicaView> cachedView =
        new AtomicReference<>(new ReplicaView(declarations.get()));
    return new Catalog(
        replicaDialect,
        () -> cachedView.updateAndGet(view -> view.updateSource(declarations.get())).declarations,
        claims);
  }

  /** Lets another thread renew the definitions in use with a session of {@code pool}. */
  public void enableRefresh(SessionSupplier pool) {
    if (!dialect.hasSchemaVersion()) {
      refresher = new CatalogRefresher(pool);
    }
  }

  public Schema getSchema() {
    Generation generation = getGeneration();
    long nowNanos = System.nanoTime();
    long ageNanos = nowNanos - generation.verificationNanos;
    if (ageNanos > MAX_AGE_NANOS) {
      Generation successor =
          new Generation(
              new Schema(dialect, declarations.get(), claims, identities),
              generation.version,
              nowNanos);
      if (current.compareAndSet(generation, successor)) {
        codeGuards.renewGuards();
      }
      return getGeneration().schema;
    } else if (ageNanos > REFRESH_AGE_NANOS) {
      CatalogRefresher background = refresher;
      if (background != null && generation.isRefreshDue.compareAndSet(true, false)) {
        background.startRefresh(this::refreshSchema);
      }
    }
    return generation.schema;
  }

  /**
   * Renews the definitions in use, so that no statement waits for them. They are kept, with their
   * plans, if the database's catalog is unchanged. See
   * journal/decisions/migrations/definition-refresh.md.
   */
  public void refreshSchema(Session session) throws SQLException {
    Generation source = getGeneration();
    long startNanos = System.nanoTime();
    String fingerprint = dialect.readCatalogFingerprint(session.getConnection());
    Preload preload = source.preload;
    boolean isUnchanged = preload != null && preload.fingerprint.equals(fingerprint);
    Schema schema = source.schema;
    // A statement may have loaded a definition from an older snapshot.
    if (preload == null
        || !isUnchanged
        || schema.hasLoadedOnDemand()
        || startNanos - preload.timeNanos > MAX_RETENTION_NANOS) {
      preload = fingerprint == null ? null : new Preload(fingerprint, startNanos);
      schema = new Schema(dialect, declarations.get(), claims, identities);
      schema.loadDefinitionsOf(source.schema, session);
    }
    if (!isUnchanged) {
      codeGuards.renewGuards();
    }
    // An invalidation in the meantime wins, because the refresh may predate its cause.
    current.compareAndSet(
        source,
        new Generation(schema, source.version, startNanos, preload, new AtomicBoolean(true)));
  }

  public KeyHints getKeyHints() {
    return keyHints;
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
    return publishSchema(
        new Schema(dialect, declarations.get(), claims, identities), getGeneration().version);
  }

  /** Returns definitions of the database's schema version, if it has one. */
  public Schema getVerifiedSchema(Session session) throws SQLException {
    if (!dialect.hasSchemaVersion()) {
      return getSchema();
    }
    SchemaVersion version =
        dialect.readSchemaVersion(session, requireNonNull(current.get()).version);
    Generation generation = getGeneration();
    if (!generation.version.equals(version) || generation.schema.hasOtherVersion(version)) {
      return publishSchema(new Schema(dialect, declarations.get(), claims, identities), version);
    }
    return System.nanoTime() - generation.verificationNanos > MAX_AGE_NANOS / 2
        ? publishSchema(generation.schema, version)
        : generation.schema;
  }

  private Generation getGeneration() {
    Generation generation = requireNonNull(current.get());
    Declarations latest = declarations.get();
    if (generation.schema.hasDeclarations(latest)) {
      return generation;
    }
    Generation successor =
        new Generation(
            new Schema(dialect, latest, claims, identities), generation.version, System.nanoTime());
    return current.compareAndSet(generation, successor) ? successor : getGeneration();
  }

  private Schema publishSchema(Schema schema, SchemaVersion version) {
    current.set(new Generation(schema, version, System.nanoTime()));
    return schema;
  }
}
