package dev.quorate.jdbc.internal.proxy;

import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.proxy.StatementRouter.Execution;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.MysqlCommand;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Direct;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.sql.StatementParser;
import dev.quorate.jdbc.internal.sql.TransactionControl;
import dev.quorate.jdbc.internal.transaction.Participant;
import dev.quorate.jdbc.internal.transaction.RecordedRead;
import dev.quorate.jdbc.internal.transaction.SessionHolder;
import dev.quorate.jdbc.internal.transaction.Step;
import dev.quorate.jdbc.internal.transaction.WaitLimit;
import dev.quorate.jdbc.internal.transaction.WriteStep.Command;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Runs one connection's statements that MariaDB and MySQL may commit by themselves, outside a
 * global transaction. None changes or publishes a row before its validation. See
 * journal/decisions/jdbc/self-committing-statements.md.
 */
final class MysqlCommandRunner {
  /** ER_DBACCESS_DENIED_ERROR. */
  private static final int ACCESS_DENIED = 1044;

  /** ER_PARSE_ERROR. */
  private static final int PARSE_ERROR = 1064;

  /** ER_UNKNOWN_STMT_HANDLER. */
  private static final int UNKNOWN_STATEMENT = 1243;

  private final Map<String, String> preparedTexts = new HashMap<>();
  private final LogicalConnection connection;
  private final SessionHolder holder;
  private final Dialect dialect;
  private boolean holdsTableLocks;

  MysqlCommandRunner(LogicalConnection connection) {
    this.connection = connection;
    holder = connection.getHolder();
    dialect = connection.getParticipant().sessions().getDialect();
  }

  boolean holdsTableLocks() {
    return holdsTableLocks;
  }

  /** Runs the statement of {@code runner}, whose effect is that of {@code sql}. */
  Execution runCommand(DirectRunner runner, String sql) throws SQLException {
    boolean hasCommitted = TransactionControl.causesImplicitCommit(sql, dialect.getSyntax());
    try {
      return dispatchCommand(runner, sql);
    } catch (SQLException failure) {
      hasCommitted &= failure.getErrorCode() > 0 && failure.getErrorCode() != PARSE_ERROR;
      throw failure;
    } finally {
      if (hasCommitted) {
        connection.recordImplicitCommit();
      }
    }
  }

  private Execution dispatchCommand(DirectRunner runner, String sql) throws SQLException {
    MysqlCommand command = MysqlCommand.parseCommand(sql, dialect.getSyntax());
    return switch (command.kind()) {
      case TRUNCATE -> truncateTable(runner, sql, command);
      case CREATE_COPY, REPLACE_COPY -> copyTable(runner, command);
      case NESTED -> runCommand(runner, command.operand().text());
      case EXECUTE -> runDynamicSql(runner, getPreparedText(command.name()));
      case EXECUTE_IMMEDIATE -> runDynamicSql(runner, evaluateText(runner, command));
      case PREPARE -> {
        String text = evaluateText(runner, command);
        Execution execution = runner.runCommand(Direct.Kind.SESSION);
        preparedTexts.put(command.name(), text);
        yield execution;
      }
      case LOCK_TABLES, UNLOCK_TABLES -> {
        holdsTableLocks = false;
        Execution execution = runner.runCommand(Direct.Kind.ADMINISTRATION);
        holdsTableLocks = command.kind() == MysqlCommand.Kind.LOCK_TABLES;
        yield execution;
      }
      case ROUTINE -> {
        runner.checkCannotCommit(sql);
        yield runner.runOpaqueWrite(runner.planUncapturedWrite(), OpaqueStep.Kind.ROUTINE);
      }
      case OTHER -> runner.runOtherCommand();
    };
  }

  private Execution runDynamicSql(DirectRunner runner, String sql) throws SQLException {
    Participant participant = connection.getParticipant();
    if (participant.catalog().hasReservableColumns()
        && !StatementParser.isAdministration(sql, dialect.getSyntax())) {
      runner.checkCounterWrites(
          participant.readAnalyzer().planUncapturedWrite(holder, holder.getNamespace(), sql));
    }
    return runCommand(runner, sql);
  }

  /** A branch holds its marks before it commits, so the table's lock makes a validation final. */
  private Execution truncateTable(DirectRunner runner, String sql, MysqlCommand command)
      throws SQLException {
    if (holdsTableLocks
        || findTable(command).filter(table -> !table.getPolicy().isExcluded()).isEmpty()) {
      return runner.runOtherCommand();
    }
    ReadPlan plan =
        connection
            .getParticipant()
            .readAnalyzer()
            .planUncapturedWrite(holder, holder.getNamespace(), sql);
    DirectStep step = runner.createStep(Step.Access.WRITE, true);
    OpaqueStep write = runner.createOpaqueStep(step, plan, OpaqueStep.Kind.OTHER);
    connection.runUncommittedStep(write.createWait(), /* precedesCommit= */ true);
    write
        .log()
        .discardSteps("TRUNCATE commits, and a global transaction has just written its table");
    write.getRead().discardKeys();
    Session session = holder.getSession();
    try {
      lockTable(session, command.name());
      connection.runUncommittedStep(write.createWait(), /* precedesCommit= */ true);
      step.runStatement();
      return DirectRunner.createExecution(step);
    } finally {
      try {
        connection.applyControl(TransactionControl.Kind.ROLLBACK); // Its writes are committed.
      } finally {
        session.executeSql("UNLOCK TABLES");
      }
    }
  }

  private static void lockTable(Session session, String tableSql) throws SQLException {
    session.executeSql("COMMIT"); // As a TRUNCATE that fails does.
    try {
      session.executeSql("LOCK TABLES " + tableSql + " WRITE");
    } catch (SQLException failure) {
      throw failure.getErrorCode() == ACCESS_DENIED
          ? SqlErrors.createRefusal(
              "TRUNCATE of " + tableSql + " without GRANT LOCK TABLES; or use DELETE")
          : failure;
    }
  }

  /** The copy gets its name once its reads are valid. */
  private Execution copyTable(DirectRunner runner, MysqlCommand command) throws SQLException {
    connection.getParticipant().catalog().invalidateSchema();
    boolean replacesTable = findTable(command).isPresent();
    if (replacesTable && command.kind() == MysqlCommand.Kind.CREATE_COPY) {
      return runner.runCommand(Direct.Kind.ADMINISTRATION); // It fails or does nothing.
    }
    connection.applyControl(TransactionControl.Kind.COMMIT);
    Identifier schema =
        StatementParser.parseTableName(command.name(), dialect.getSyntax()).schema();
    String stagingSql =
        dialect.quoteTable(
            new TableName(
                schema == null ? holder.getNamespace() : schema.text(),
                "quorate_copy_" + Long.toHexString(ThreadLocalRandom.current().nextLong())));
    String dropSql = "DROP TABLE IF EXISTS " + stagingSql;
    Command creation =
        new Command(
            "CREATE TABLE " + stagingSql + " " + command.operand().text(),
            runner.commands().get(0).parameters());
    DirectStep step =
        new DirectRunner(runner.router(), List.of(creation), List.of(), false)
            .createStep(Step.Access.WRITE, true);
    ValidatedStep copy =
        new ValidatedStep(
            connection,
            step,
            runner.router().planReads(runner.commands().get(0)),
            ValidatedStep.Comparison.INCONCLUSIVE);
    try {
      connection.runUncommittedStep(new CopyStep(copy, dropSql), /* precedesCommit= */ true);
      if (replacesTable) {
        holder.getSession().executeSql("DROP TABLE " + command.name());
      }
      holder.getSession().executeSql("RENAME TABLE " + stagingSql + " TO " + command.name());
      return DirectRunner.createExecution(step);
    } finally {
      connection.applyControl(TransactionControl.Kind.ROLLBACK); // Its writes are committed.
      connection.getParticipant().catalog().invalidateSchema();
      holder.getSession().executeSql(dropSql);
    }
  }

  private Optional<Table> findTable(MysqlCommand command) throws SQLException {
    return connection
        .getParticipant()
        .catalog()
        .getSchema()
        .resolveTable(
            holder,
            holder.getNamespace(),
            StatementParser.parseTableName(command.name(), dialect.getSyntax()));
  }

  private String getPreparedText(String name) throws SQLException {
    String text = preparedTexts.get(name);
    if (text == null) {
      throw new SQLException(
          "The statement " + name + " was not prepared since this connection was borrowed",
          "HY000",
          UNKNOWN_STATEMENT);
    }
    return text;
  }

  private String evaluateText(DirectRunner runner, MysqlCommand command) throws SQLException {
    SqlBuilder query =
        new SqlBuilder("SELECT CONVERT(COALESCE(")
            .appendFragment("", command.operand(), runner.commands().get(0).parameters())
            .appendText(", '') USING utf8mb4)");
    return holder.getSession().executeQuery(query, rows -> rows.next() ? rows.getString(1) : "");
  }

  /** Copies again only if a write that the previous copy may have is undone. */
  private record CopyStep(ValidatedStep copy, String dropSql) implements Step {
    @Override
    public Access getAccess() {
      return Access.WRITE;
    }

    @Override
    public RecordedRead getRead() {
      return copy.getRead();
    }

    @Override
    public WaitLimit getWaitLimit() {
      return copy.getWaitLimit();
    }

    @Override
    public void execute(Capture capture) throws SQLException {
      if (copy.getStatement().getUpdateCounts().length == 0 || !getRead().isValid()) {
        capture.getSession().executeSql(dropSql);
        copy.execute(capture);
      }
    }

    @Override
    public boolean replay(Capture capture) {
      return false;
    }
  }
}
