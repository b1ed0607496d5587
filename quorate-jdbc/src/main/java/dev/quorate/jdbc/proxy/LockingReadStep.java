package dev.quorate.jdbc.proxy;

import dev.quorate.jdbc.capture.Capture;
import dev.quorate.jdbc.capture.LockingReadPlan;
import dev.quorate.jdbc.capture.Planner;
import dev.quorate.jdbc.session.Parameters;
import dev.quorate.jdbc.transaction.Step;
import java.sql.SQLException;

/** A query that returns only once its rows' global locks are held, so none of them is undone. */
record LockingReadStep(
    Planner planner, String namespace, String sql, Parameters parameters, DirectStep query)
    implements Step {

  @Override
  public Access getAccess() {
    return Access.LOCK;
  }

  @Override
  public void predictLocks(Capture capture, boolean mayRead) throws SQLException {
    getPlan(capture).predictLocks(capture, parameters, mayRead);
  }

  @Override
  public void execute(Capture capture) throws SQLException {
    LockingReadPlan plan = getPlan(capture);
    plan.applyPendingCredits(capture, parameters);
    query.execute(capture);
    plan.collectLocks(capture, parameters);
  }

  @Override
  public boolean replay(Capture capture) throws SQLException {
    LockingReadPlan plan = getPlan(capture);
    plan.applyPendingCredits(capture, parameters);
    boolean isSame = query.replay(capture);
    plan.collectLocks(capture, parameters);
    return isSame;
  }

  @Override
  public boolean isStreaming() throws SQLException {
    return query.isStreaming();
  }

  private LockingReadPlan getPlan(Capture capture) throws SQLException {
    return (LockingReadPlan)
        planner.planStatement(capture, capture.getSchema(), namespace, sql).plan();
  }
}
