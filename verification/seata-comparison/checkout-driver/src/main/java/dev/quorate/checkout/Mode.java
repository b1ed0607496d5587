package dev.quorate.checkout;

/** What coordinates the services. */
enum Mode {
  NONE,
  /** With undo records. */
  QUORATE,
  /** Quorate with prepared branches in all three databases. */
  PREPARED,
  SEATA
}
