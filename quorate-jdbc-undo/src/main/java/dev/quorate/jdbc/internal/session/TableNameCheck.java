package dev.quorate.jdbc.internal.session;

import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.dialect.Assertion;
import dev.quorate.jdbc.internal.dialect.StoredCode;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.TableName;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Verifies that no view has taken the name of a table that the open transaction has read. The
 * writers of a renamed table have other locks and marks than the keys of such a read.
 *
 * @param failures creates the error for a name that denotes a view
 */
public record TableNameCheck(
    Session session, CatalogReader reader, Supplier<SQLException> failures) {
  /** On PostgreSQL, the check travels with the session's next statement or its commit. */
  public void verifyNames(Set<TableName> names) throws SQLException {
    StoredCode storedCode = session.getDialect().getStoredCode();
    if (storedCode != null && !storedCode.locksAllNames()) {
      scheduleAssertion(names);
      return;
    }
    List<TableName> unlocked = names.stream().filter(name -> !isLocked(name)).toList();
    if (unlocked.isEmpty()) {
      return;
    }
    session.getDiagnostics().saveFoundRowCount(session.getConnectionForSettings());
    if (storedCode != null
        && storedCode.lockTables(
            session, unlocked.stream().map(TableNameCheck::convertName).toList())) {
      return;
    }
    for (TableName name : unlocked) {
      if (storedCode == null
          ? session.executeSql(
              "SELECT 1 FROM sqlite_schema WHERE type = 'view' AND name = ? COLLATE NOCASE",
              name.name())
          : reader.readCatalog(connection -> storedCode.findViewQuery(connection, name) != null)) {
        throw failures.get();
      }
    }
  }

  /** Unlike a query of the catalog, these functions ignore the transaction's snapshot. */
  private void scheduleAssertion(Set<TableName> names) {
    session.getWriteCounter().scheduleVerification(); // Its refusal names the view's function.
    Assertion assertion =
        session.getDialect().getAssertion().replaceFailureText("quorate_table_name_check_failed");
    String condition =
        "(pg_identify_object('pg_class'::regclass, to_regclass(?), 0)).type IS DISTINCT FROM 'view'";
    SqlBuilder sql =
        new SqlBuilder(
            "SELECT "
                + assertion
                    .template()
                    .formatSql(String.join(" AND ", Collections.nCopies(names.size(), condition))));
    for (TableName name : names) {
      sql.addBinding(
          (statement, index) -> statement.setString(index, session.getDialect().quoteTable(name)));
    }
    session.addLeadingStatement(
        new LeadingStatements.Entry(
            sql, null, failure -> assertion.isFailure(failure) ? failures.get() : failure));
  }

  private boolean isLocked(TableName table) {
    for (DefinitionLocks.Spelling spelling : session.getDefinitionLocks().getReadTables()) {
      Identifier schema = spelling.name().schema();
      if (table.equals(
          new TableName(
              schema == null ? spelling.namespace() : schema.text(),
              spelling.name().name().text()))) {
        return true;
      }
    }
    return false;
  }

  private static StoredCode.Name convertName(TableName table) {
    return new StoredCode.Name(
        new Identifier(table.schema(), true), new Identifier(table.name(), true));
  }
}
