package dev.quorate.testkit.participant.sql;

import dev.quorate.testkit.history.DatabaseEntry;
import dev.quorate.testkit.participant.BranchCall;

/** What the audit triggers of a session record beside a row change. */
record AuditContext(long transactionId, int branchIndex, long term) {
  /** The context of a write by anything but a branch or phase two, which the checks report. */
  static final AuditContext NONE = new AuditContext(0, 0, 0);

  static AuditContext forBranch(BranchCall call) {
    return new AuditContext(call.transactionId(), call.branchIndex(), 0);
  }

  static AuditContext forPhaseTwo(long term) {
    return new AuditContext(0, DatabaseEntry.PHASE_TWO, term);
  }
}
