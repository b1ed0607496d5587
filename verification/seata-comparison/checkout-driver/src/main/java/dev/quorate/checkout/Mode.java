package dev.quorate.checkout;

/** What coordinates the services. */
enum Mode {
  NONE,
  QUORATE,
  SEATA
}
