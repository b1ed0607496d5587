package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.WriteKind;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.sql.Operand.ColumnReference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The structure of a statement. A clause that is absent is an empty fragment. */
public sealed interface ParsedStatement {
  /** A statement that changes no rows and runs unmodified. */
  record Direct(Kind kind, String construct) implements ParsedStatement {
    /** Where the statement may run, and what it invalidates. */
    public enum Kind {
      READ,
      /** Changes the session, as SET does. */
      SESSION,
      /** DDL or maintenance; only outside a global transaction. */
      ADMINISTRATION
    }
  }

  /**
   * A write that cannot be captured.
   *
   * @param tables the only tables that it writes, if known; it may run if all are excluded
   */
  record Unsupported(String construct, List<TableReference> tables) implements ParsedStatement {}

  /**
   * {@code SELECT ... FOR UPDATE} and its variants. If only a subquery or a set operation has the
   * clause, {@code selection} has no tables.
   *
   * @param query the statement without its locking clauses
   * @param selectList what ORDER BY may refer to, if the query limits its rows; otherwise empty
   * @param head the statement up to its WHERE clause
   * @param tail the clauses between the predicate and the limit of {@code selection}
   */
  record LockingRead(
      SqlFragment query,
      SqlFragment selectList,
      RowSelection selection,
      SqlFragment lockingClause,
      SqlFragment head,
      SqlFragment tail,
      WaitPolicy waitPolicy)
      implements ParsedStatement {}

  /** What a locking read does about a row that another transaction has locked. */
  enum WaitPolicy {
    WAIT,
    NOWAIT,
    SKIP_LOCKED
  }

  /**
   * An UPDATE or a DELETE.
   *
   * @param head the statement up to its WHERE clause
   * @param targets the tables that it may write; an UPDATE of a join lists several
   */
  record Modification(
      WriteKind kind,
      SqlFragment head,
      List<TableReference> targets,
      List<Assignment> assignments,
      RowSelection selection,
      SqlFragment returningList)
      implements ParsedStatement {}

  /**
   * An INSERT or a REPLACE.
   *
   * @param prefix the WITH clause
   * @param verb the words before the target, such as {@code INSERT IGNORE INTO}
   * @param target the table and the column list, followed by VALUES or SET if there are rows
   * @param columns the named columns; empty if the statement names none
   * @param rows the rows of VALUES or SET; empty if {@code source} is a query
   * @param source the text of all rows, or the query
   * @param conflictClause the text between the source and RETURNING
   */
  record Insert(
      SqlFragment prefix,
      SqlFragment verb,
      SqlFragment target,
      TableReference table,
      List<Identifier> columns,
      List<InsertRow> rows,
      SqlFragment source,
      ConflictAction conflictAction,
      SqlFragment conflictClause,
      List<Assignment> conflictAssignments,
      SqlFragment returningList)
      implements ParsedStatement {}

  /**
   * A MERGE.
   *
   * @param head the statement up to its first WHEN clause
   * @param selection the join of the table with the source
   */
  record Merge(
      SqlFragment head,
      TableReference table,
      RowSelection selection,
      SqlFragment whenClauses,
      List<Assignment> assignments,
      boolean mayDelete)
      implements ParsedStatement {}

  /** What an insert does with a row that has the same key as an existing one. */
  enum ConflictAction {
    FAIL,
    SKIP,
    UPDATE,
    REPLACE
  }

  /** One row of an insert, with the text and the analysis of each value. */
  record InsertRow(SqlFragment text, List<SqlFragment> valueTexts, List<Operand> values) {}

  record Assignment(ColumnReference column, Operand value) {}

  /** A conjunct of WHERE that restricts a column to a list of parameters and literals. */
  record Equality(ColumnReference column, List<Operand> values) {}

  /**
   * A named table in a statement.
   *
   * @param qualifierSql the text that qualifies its columns: the alias, or the full name
   * @param labelSql the alias or the unqualified name, as written
   */
  record TableReference(
      @Nullable Identifier schema,
      Identifier name,
      @Nullable Identifier alias,
      String qualifierSql,
      String labelSql) {
    public Identifier getLabel() {
      return alias == null ? name : alias;
    }

    @Override
    public String toString() {
      return schema == null ? name.text() : schema.text() + "." + name.text();
    }
  }

  /**
   * The clauses that select a statement's rows.
   *
   * @param prefix the WITH clause
   * @param sources the items of an equivalent FROM clause
   * @param tables the named tables among the sources
   * @param predicateNames every identifier in {@code predicate}
   */
  record RowSelection(
      SqlFragment prefix,
      List<SqlFragment> sources,
      List<TableReference> tables,
      boolean isJoin,
      SqlFragment predicate,
      List<Equality> equalities,
      List<Identifier> predicateNames,
      SqlFragment orderClause,
      SqlFragment limitClause) {}
}
