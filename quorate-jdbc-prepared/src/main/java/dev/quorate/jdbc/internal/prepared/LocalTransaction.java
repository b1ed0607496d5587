package dev.quorate.jdbc.internal.prepared;

/** A transaction as the application sees it. One statement in autocommit mode is one too. */
final class LocalTransaction {
  final Target target;
  final boolean isAutoCommit;
  final int isolation;
  final boolean isReadOnly;

  /** Whether another local transaction has used the branch since this one began. */
  boolean isInterleaved;

  boolean hasFailedStatement;

  /** It has no statement, and exists only in case the application uses the driver's own API. */
  volatile boolean isImplicit;

  LocalTransaction(Target target, boolean isAutoCommit, int isolation, boolean isReadOnly) {
    this.target = target;
    this.isAutoCommit = isAutoCommit;
    this.isolation = isolation;
    this.isReadOnly = isReadOnly;
  }
}
