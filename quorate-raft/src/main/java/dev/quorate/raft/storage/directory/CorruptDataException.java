package dev.quorate.raft.storage.directory;

import java.io.IOException;

/** Stored bytes that fail verification, as opposed to a read that fails. */
public final class CorruptDataException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptDataException(String message) {
    super(message);
  }
}
