package dev.quorate.jdbc.internal.undo;

import dev.quorate.client.internal.participant.FutureWaits;
import dev.quorate.jdbc.internal.catalog.SchemaClaims;
import dev.quorate.jdbc.internal.core.BatchRunner;
import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLNonTransientException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps two resources, whose locks do not exclude each other, from writing one schema. A resource
 * names itself in {@code quorate_owner} of each schema besides its home schema before a branch
 * writes there.
 *
 * <p>A claim is stored before it looks for a {@code quorate_resource}, and a starting instance
 * creates that table before it looks for a claim. So at least one of two competitors fails.
 *
 * <p>An instance that only reads a schema, or writes it locally, relies on the absence of another
 * claim for {@link #LEASE_DURATION}. The owner's first write waits until such leases have expired.
 * Thread-safe.
 */
public final class SchemaOwners implements SchemaClaims {
  public static final String NAME = "quorate_owner";

  private static final int MAX_CLAIM_ATTEMPT_COUNT = 3;

  private static final Duration LEASE_DURATION = Duration.ofSeconds(1);

  /** It exceeds the lease by a margin for the clock rates of different machines. */
  private static final Duration FIRST_WRITE_DELAY = LEASE_DURATION.plusMillis(100);

  /**
   * The id of a copy of the claim's row, which says that {@link #FIRST_WRITE_DELAY} has elapsed.
   */
  private static final int EFFECTIVE_ROW_ID = 2;

  private record Owner(String resourceName, String clusterId) {}

  /** A query of the primary for {@link #tryRenewLease}. */
  private record Renewal(
      long startNanos, boolean followsFailure, CompletableFuture<Optional<String>> claim) {
    long getRemainingNanos() {
      return startNanos + LEASE_DURATION.toNanos() - System.nanoTime();
    }
  }

  private final Dialect dialect;
  private final Owner owner;
  private final boolean createsTables;
  private final Set<String> ownedSchemas = ConcurrentHashMap.newKeySet();

  /** By schema, an instant before the last query that found no claim of another resource. */
  private final Map<String, Long> leaseStartNanos = new ConcurrentHashMap<>();

  /** By schema, an instant after this instance first found its resource's claim. */
  private final Map<String, Long> claimNanos = new ConcurrentHashMap<>();

  private final Map<String, Renewal> renewals = new ConcurrentHashMap<>();

  public SchemaOwners(
      Dialect dialect, String resourceName, String clusterId, boolean createsTables) {
    this.dialect = dialect;
    this.createsTables = createsTables;
    owner = new Owner(resourceName, clusterId);
    ownedSchemas.add(dialect.getHomeSchema());
  }

  /** Fails if another resource has claimed the home schema. */
  public void verifyHomeSchema(Connection connection) throws SQLException {
    Owner stored = findOwner(connection, dialect.getHomeSchema());
    if (stored != null && !stored.equals(owner)) {
      throw new SQLNonTransientException(
          "Resource %s cannot use schema %s, because %s"
              .formatted(
                  owner.resourceName,
                  dialect.getHomeSchema(),
                  describeClaim(dialect.getHomeSchema(), stored)),
          "55000");
    }
  }

  /**
   * Precedes a branch's write to {@code table}. It runs SQL once for each schema, on a connection
   * of {@code outside} in autocommit mode.
   */
  public void claimSchema(TableName table, CatalogReader outside) throws SQLException {
    // The other schemas of SQLite belong to one connection.
    if (ownedSchemas.contains(table.schema()) || dialect.getSingleWriter().isPresent()) {
      return;
    }
    Optional<String> problem =
        outside.readCatalog(connection -> tryClaim(connection, table.schema()));
    if (problem.isPresent()) {
      throw SqlErrors.createRefusal(
          "a write to " + table + " in a global transaction, because " + problem.get());
    }
    awaitLeases(table.schema(), outside);
    ownedSchemas.add(table.schema());
  }

  /** Returns whether no other resource can have written {@code schema} so far. */
  public boolean hasLease(String schema) {
    Long startNanos = leaseStartNanos.get(schema);
    return ownedSchemas.contains(schema)
        || dialect.getSingleWriter().isPresent()
        || (startNanos != null && System.nanoTime() - startNanos < LEASE_DURATION.toNanos());
  }

  /** Like {@link #describeOtherClaim}. {@code reader} must see the latest commits. */
  public @Nullable String renewLease(String schema, CatalogReader reader) throws SQLException {
    long startNanos = System.nanoTime();
    Optional<String> claim =
        reader.readCatalog(
            connection -> Optional.ofNullable(describeOtherClaim(connection, schema)));
    if (claim.isEmpty()) {
      leaseStartNanos.put(schema, startNanos);
    }
    return claim.orElse(null);
  }

  /**
   * Like {@link #renewLease}, for a query on a replica, which must work while the primary is down.
   * It returns null unless the primary answers within {@link #LEASE_DURATION}.
   */
  public @Nullable String tryRenewLease(String schema, CatalogReader primary) throws SQLException {
    Renewal renewal =
        renewals.compute(
            schema,
            (present, previous) ->
                previous == null || (previous.claim.isDone() && previous.getRemainingNanos() <= 0)
                    ? startRenewal(schema, primary, previous)
                    : previous);
    try {
      long timeoutNanos = renewal.followsFailure ? 0 : renewal.getRemainingNanos();
      return FutureWaits.getResult(renewal.claim, timeoutNanos, TimeUnit.NANOSECONDS).orElse(null);
    } catch (ExecutionException | TimeoutException unavailable) {
      return null;
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw SqlErrors.createSerializationFailure(
          "its thread was interrupted while it looked for a claim of schema " + schema, null);
    }
  }

  private Renewal startRenewal(String schema, CatalogReader primary, @Nullable Renewal previous) {
    return new Renewal(
        System.nanoTime(),
        previous != null && previous.claim.isCompletedExceptionally(),
        CompletableFuture.supplyAsync(
            () -> {
              try {
                return Optional.ofNullable(renewLease(schema, primary));
              } catch (SQLException failure) {
                throw new CompletionException(failure);
              }
            },
            BatchRunner.THREADS));
  }

  private void awaitLeases(String schema, CatalogReader outside) throws SQLException {
    long endNanos =
        claimNanos.computeIfAbsent(schema, absent -> System.nanoTime())
            + FIRST_WRITE_DELAY.toNanos();
    String query = "SELECT id FROM %s WHERE id = %s".formatted(quoteName(schema), EFFECTIVE_ROW_ID);
    if (!outside.readCatalog(connection -> Queries.queryStrings(connection, query)).isEmpty()) {
      return;
    }
    try {
      TimeUnit.NANOSECONDS.sleep(endNanos - System.nanoTime());
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw SqlErrors.createSerializationFailure(
          "its thread was interrupted before the claim of schema " + schema + " took effect", null);
    }
    var unused = outside.readCatalog(connection -> tryInsertEffectiveRow(connection, schema));
  }

  private boolean tryInsertEffectiveRow(Connection connection, String schema) {
    try {
      Queries.executeSql(connection, formatInsert(schema, EFFECTIVE_ROW_ID));
      return true;
    } catch (SQLException rejection) {
      return false; // The row exists, or the account lacks the privilege and waits after each
      // start.
    }
  }

  /** A claim that the account may not read is not its own, which requires that privilege. */
  @Override
  public @Nullable String describeOtherClaim(Connection connection, String schema)
      throws SQLException {
    if (ownedSchemas.contains(schema)
        || dialect.getSingleWriter().isPresent()
        || !hasClaimTable(connection, schema)) {
      return null;
    }
    // On PostgreSQL, a denied query would abort the application's transaction.
    if (dialect.getConstraintControl() == ConstraintControl.POSTGRESQL
        && !Queries.queryRows(
                connection,
                "SELECT pg_catalog.has_table_privilege(?, 'SELECT')",
                row -> row.getBoolean(1),
                quoteName(schema))
            .get(0)) {
      return "the account may not read %s, which names the resource that writes that schema"
          .formatted(quoteName(schema));
    }
    Owner stored = findOwner(connection, schema);
    return stored == null || stored.equals(owner) ? null : describeClaim(schema, stored);
  }

  private boolean hasClaimTable(Connection connection, String schema) throws SQLException {
    return dialect
        .resolveTable(connection, new Identifier(schema, true), new Identifier(NAME, true))
        .isPresent();
  }

  /** Returns why the resource does not own {@code schema}. */
  private Optional<String> tryClaim(Connection connection, String schema) throws SQLException {
    String failureMessage = "the creation of tables is disabled";
    Owner stored = findOwner(connection, schema);
    for (int attemptCount = 0;
        stored == null
            && createsTables
            && attemptCount < MAX_CLAIM_ATTEMPT_COUNT
            && !dialect.isOtherHomeSchema(connection, schema);
        attemptCount++) {
      try {
        for (String sql : listClaimStatements(schema)) {
          Queries.executeSql(connection, sql);
        }
      } catch (SQLException failure) {
        failureMessage = String.valueOf(failure.getMessage()); // Another instance may have won.
      }
      stored = findOwner(connection, schema);
    }
    if (dialect.isOtherHomeSchema(connection, schema)) {
      return Optional.of("its schema belongs to another resource; use that resource's data source");
    } else if (stored == null) {
      return Optional.of(
          "this resource could not claim that schema (%s). Run these statements, and grant SELECT on the table: %s"
              .formatted(failureMessage, String.join("; ", listClaimStatements(schema))));
    }
    return stored.equals(owner) ? Optional.empty() : Optional.of(describeClaim(schema, stored));
  }

  private List<String> listClaimStatements(String schema) {
    return List.of(
        "CREATE TABLE IF NOT EXISTS "
            + quoteName(schema)
            + " (id INT PRIMARY KEY, resource_name VARCHAR(128) NOT NULL, cluster_id VARCHAR(128) NOT NULL)",
        formatInsert(schema, 1));
  }

  private String formatInsert(String schema, int rowId) {
    return "INSERT INTO %s VALUES (%s, '%s', '%s')"
        .formatted(
            quoteName(schema), rowId, owner.resourceName, owner.clusterId.replace("'", "''"));
  }

  private @Nullable Owner findOwner(Connection connection, String schema) throws SQLException {
    if (!hasClaimTable(connection, schema)) {
      return null;
    }
    String sql = "SELECT resource_name, cluster_id FROM " + quoteName(schema);
    return Queries.queryRows(connection, sql, row -> new Owner(row.getString(1), row.getString(2)))
        .stream()
        .findFirst()
        .orElse(null);
  }

  private String describeClaim(String schema, Owner stored) {
    return "resource %s of cluster %s writes that schema. To reassign it, deploy that service without those writes, wait until its transactions are settled, and drop %s"
        .formatted(stored.resourceName, stored.clusterId, quoteName(schema));
  }

  private String quoteName(String schema) {
    return dialect.quoteTable(new TableName(schema, NAME));
  }
}
