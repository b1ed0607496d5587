package dev.quorate.checkout;

/** A configuration of the services. Its parts share one {@link Deployment}. */
enum Scenario {
  DIRECT,
  /** PostgreSQL is behind PgBouncer in transaction mode. */
  PGBOUNCER,
  /** Every cart has the same single product, whose quantity is reservable. */
  FLASH_SALE
}
