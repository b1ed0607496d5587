package dev.quorate.raft.storage;

import java.io.IOException;

/** Stored bytes that fail verification, as opposed to a read that fails. */
final class CorruptDataException extends IOException {
  private static final long serialVersionUID = 1;

  CorruptDataException(String message) {
    super(message);
  }
}
