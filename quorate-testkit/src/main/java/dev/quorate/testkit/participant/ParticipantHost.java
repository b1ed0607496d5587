package dev.quorate.testkit.participant;

import dev.quorate.testkit.history.History;

/** The instances that one process runs. */
public interface ParticipantHost extends AutoCloseable {
  /**
   * Returns the fault hooks of an instance. To fault a database, set them on all its instances.
   *
   * @throws IllegalArgumentException if this process does not run the instance
   */
  InstanceFaults getFaults(int instanceIndex);

  /** Makes every delivery so far visible to {@link History}. */
  void flushHistory();

  @Override
  void close();
}
