package dev.quorate.jdbc.internal.proxy;

import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.sql.MigrationEffects;
import dev.quorate.jdbc.internal.transaction.Participant;
import dev.quorate.jdbc.internal.transaction.SessionHolder;
import dev.quorate.jdbc.internal.transaction.Step;
import dev.quorate.jdbc.internal.undo.CatalogEffects;
import dev.quorate.jdbc.internal.undo.MigrationGuard;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** DDL in an open transaction, behind its {@link MigrationGuard}. */
record GuardedDdlStep(DirectStep ddl, MigrationGuard guard) implements Step {
  /**
   * Returns null unless {@code sql} is DDL that needs a guard. Otherwise waits for its tables'
   * writers. It may instead make {@code step} send a form of {@code sql} that needs none.
   */
  static @Nullable MigrationGuard prepareGuard(
      LogicalConnection connection, DirectStep step, String sql) throws SQLException {
    Participant participant = connection.getParticipant();
    Dialect dialect = participant.sessions().getDialect();
    SessionHolder holder = connection.getHolder();
    MigrationEffects effects = MigrationEffects.findEffects(sql, dialect.getSyntax());
    if (effects.dependsOnCatalog()) {
      effects =
          CatalogEffects.resolveEffects(holder.getSession().getConnection(), dialect, effects);
    }
    if (effects.kind() == MigrationEffects.Kind.NONE
        || effects.kind() == MigrationEffects.Kind.QUERY
        || effects.kind() == MigrationEffects.Kind.DATA) {
      return null;
    }
    String nonCreatingSql =
        MigrationGuard.findNonCreatingSql(holder.getSession().getConnection(), dialect, sql);
    if (nonCreatingSql != null) {
      step.replaceSql(nonCreatingSql);
      return null;
    }
    CatalogReader outsideReader = participant.outsideReader();
    boolean needsOutsideReader =
        dialect.getConstraintControl() != ConstraintControl.POSTGRESQL
            && outsideReader.hasOtherConnection();
    MigrationGuard guard =
        new MigrationGuard(
            holder.getSession().getConnection(),
            participant.sessions().getPool(),
            dialect,
            needsOutsideReader ? outsideReader : holder,
            effects,
            participant.lockWaitTimeout(),
            participant.resource().getFormatVersion());
    guard.addOtherResources(holder.getSession().getConnection(), List.of(sql), Set.of());
    guard.awaitCurrentWriters();
    // Under the application's own LOCK TABLES, that wait is final.
    return connection.getMysqlCommandRunner().holdsTableLocks() ? null : guard;
  }

  @Override
  public Access getAccess() {
    return Access.WRITE;
  }

  @Override
  public void execute(Capture capture) throws SQLException {
    guard.runStatement(/* isInTransaction= */ true, () -> ddl.execute(capture));
  }

  @Override
  public boolean replay(Capture capture) {
    return false;
  }
}
