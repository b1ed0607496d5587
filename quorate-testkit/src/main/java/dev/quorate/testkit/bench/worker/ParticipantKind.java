package dev.quorate.testkit.bench.worker;

/** Where the services keep their rows. */
public enum ParticipantKind {
  SQLITE,
  /** Inside the load process, so that the coordinators are the bottleneck. */
  MEMORY,
  POSTGRESQL,
  MARIADB;

  public boolean hasDatabaseServer() {
    return this == POSTGRESQL || this == MARIADB;
  }
}
