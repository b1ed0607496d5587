package dev.quorate.checkout;

/** A group of figures that can be measured without the others. */
enum Part {
  RATE(Scenario.DIRECT),
  CPU(Scenario.DIRECT),
  COUNTS(Scenario.DIRECT),
  OVERLOAD(Scenario.DIRECT),
  PAGE_READS(Scenario.DIRECT),
  CATALOG(Scenario.DIRECT),
  PGBOUNCER(Scenario.PGBOUNCER),
  FLASH_SALE(Scenario.FLASH_SALE);

  private final Scenario scenario;

  Part(Scenario scenario) {
    this.scenario = scenario;
  }

  boolean isMeasuredIn(Scenario candidate, Mode mode) {
    return scenario == candidate
        && switch (mode) {
          case NONE, QUORATE -> true;
          case PREPARED -> this == RATE || this == CPU || this == COUNTS || this == FLASH_SALE;
          case SEATA -> this == RATE || this == CPU || this == COUNTS;
        };
  }
}
