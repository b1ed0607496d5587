package dev.quorate.testkit.workload;

/** A service; instance {@code i} serves database {@code i mod databaseCount}. */
public record Service(int index, String name, int databaseCount, int instanceCount) {

  /** Returns the index of the database that the instance serves. */
  public int getDatabaseIndex(int instanceIndex) {
    return instanceIndex % databaseCount;
  }
}
