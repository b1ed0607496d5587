package dev.quorate.jdbc.internal.reads;

import dev.quorate.jdbc.internal.catalog.Catalog;
import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.SqlBody;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import dev.quorate.jdbc.internal.sql.SqlCache;
import dev.quorate.jdbc.internal.sql.StatementParser;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Plans the reads of a statement once per generation of the schema. Thread-safe. */
public final class ReadAnalyzer {
  /** In a comment, it exempts the reads of a statement from validation. */
  static final String OPT_OUT_COMMENT = "quorate:unvalidated";

  private static final Logger LOGGER = LoggerFactory.getLogger(ReadAnalyzer.class);

  private record Entry(Schema schema, String namespace, ReadPlan plan) {}

  private final Dialect dialect;
  private final Catalog catalog;
  private final ReadPredictions predictions;
  private final SqlCache<Entry> entries = new SqlCache<>();

  /** By the statement without its literals. */
  private final SqlCache<Boolean> loggedStatements = new SqlCache<>();

  public ReadAnalyzer(Dialect dialect, Catalog catalog) {
    this.dialect = dialect;
    this.catalog = catalog;
    predictions = new ReadPredictions(dialect.getSyntax());
  }

  public ReadPredictions getPredictions() {
    return predictions;
  }

  /** Plans any statement. Unless its plan is cached, that may query the catalog. */
  public ReadPlan planReads(SessionSupplier sessions, String namespace, String sql)
      throws SQLException {
    Schema schema = catalog.getSchema();
    Entry entry = entries.findValue(sql);
    if (entry != null && entry.schema.equals(schema) && entry.namespace.equals(namespace)) {
      return entry.plan;
    }
    StatementAnalysis analysis =
        new StatementAnalysis(new NameResolver(dialect, schema, sessions, namespace), sql, false);
    ReadPlan plan =
        new ReadPlan(
            analysis.findReads(),
            catalog,
            schema.getAgreement(),
            dialect.getHomeSchema(),
            remedy -> logRemedy(sql, remedy));
    if (analysis.isCacheable()) {
      entries.putValue(sql, new Entry(schema, namespace, plan));
    }
    return plan;
  }

  /** Like {@link #planReads}, for a write that runs without taking the locks of its rows. */
  public ReadPlan planUncapturedWrite(SessionSupplier sessions, String namespace, String sql)
      throws SQLException {
    NameResolver resolver = new NameResolver(dialect, catalog.getSchema(), sessions, namespace);
    return new ReadPlan(
        new StatementAnalysis(resolver, sql, true).findReads(),
        catalog,
        resolver.schema().getAgreement(),
        dialect.getHomeSchema(),
        remedy -> logRemedy(sql, remedy));
  }

  /**
   * Returns why the CALL or anonymous block {@code sql} may commit the open transaction, or null.
   */
  public @Nullable String findCommitCause(SessionSupplier sessions, String namespace, String sql)
      throws SQLException {
    if (!dialect.canProcedureCommitCaller()) {
      return null;
    }
    return new CommitAnalysis(new NameResolver(dialect, catalog.getSchema(), sessions, namespace))
        .findCause(new SqlBody(sql, List.of()), "the statement");
  }

  private void logRemedy(String sql, String remedy) {
    String text = StatementParser.removeLiterals(sql, dialect.getSyntax());
    if (loggedStatements.putValue(text, true)) {
      LOGGER.warn(
          "A statement waited or failed because {}. If it may see writes that are later undone, add"
              + " the comment /* {} */ instead. The statement is: {}",
          remedy,
          OPT_OUT_COMMENT,
          text);
    }
  }
}
