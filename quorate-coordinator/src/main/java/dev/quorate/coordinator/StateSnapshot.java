package dev.quorate.coordinator;

import java.io.IOException;
import java.io.OutputStream;

/** A group's state at one log index. Later entries do not change it, and any thread may use it. */
@FunctionalInterface
public interface StateSnapshot {
  void writeTo(OutputStream output) throws IOException;
}
