package dev.quorate.checkout;

/** A row of the report. Costs are per committed checkout. */
enum Figure {
  POSTGRESQL_CPU("PostgreSQL CPU (ms)"),
  LARGE_CATALOG_CPU("  with a large catalog"),
  SETTLED_CATALOG_CPU("    10 s after its DDL"),
  PGBOUNCER_CPU("  through PgBouncer"),
  MYSQL_CPU("MySQL CPU (ms)"),
  ROUND_TRIP("Round trips, phase one"),
  COORDINATOR_WAIT("Coordinator waits"),
  WAIT_P50("  p50 of one (ms)"),
  WAIT_FLOOR("  its floor (ms)"),
  P50("p50 (ms)"),
  P99("p99 (ms)"),
  CREATE_VIEW_STALL("Max after CREATE VIEW"),
  RATE("Highest rate (/s)"),
  PEAK_P99("  p99 there (ms)"),
  PEAK_SERVICE_CPU("  services' CPU (ms)"),
  PEAK_COMPILER_CPU("    of that, JIT"),
  PEAK_DATABASE_CPU("  databases' CPU"),
  PEAK_COORDINATOR_CPU("  coordinators' CPU"),
  OVERLOAD_SHARE("At 4 times that rate (%)"),
  OVERLOAD_P99("  p99 in overload (ms)"),
  PAGE_READ_RATE("With 20 page reads (/s)"),
  FLASH_SALE("Flash sale (/s)");

  private final String label;

  Figure(String label) {
    this.label = label;
  }

  String getLabel() {
    return label;
  }

  boolean isHigherBetter() {
    return this == RATE || this == OVERLOAD_SHARE || this == PAGE_READ_RATE || this == FLASH_SALE;
  }
}
