package dev.quorate.raft.storage;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A storage failure whose message names the directory and the cause, for display to a user. */
public final class StorageException extends IOException {
  private static final long serialVersionUID = 1;

  /** The cause of the failure. */
  public enum Kind {
    UNFORMATTED,
    ALREADY_FORMATTED,
    IN_USE,
    OTHER_CLUSTER,
    OTHER_NODE,
    UNSUPPORTED_VERSION,
    /** A file that peers cannot repair is missing or has a checksum mismatch. */
    DAMAGED,
    DISK_FULL,
    IO_ERROR
  }

  private final Kind kind;

  public StorageException(Kind kind, Path directory, String problem) {
    this(kind, directory, problem, null);
  }

  private StorageException(Kind kind, Path directory, String problem, @Nullable Throwable cause) {
    super("data directory " + directory + " " + problem, cause);
    this.kind = kind;
  }

  /** Classifies {@code cause}, which was thrown by an attempt to do {@code operation}. */
  public static StorageException wrapFailure(Path directory, String operation, Throwable cause) {
    if (cause instanceof StorageException exception) {
      return exception;
    }
    // Java exposes ENOSPC and EDQUOT only as message text.
    String message = String.valueOf(cause.getMessage());
    if (message.contains("No space left") || message.contains("quota exceeded")) {
      return new StorageException(
          Kind.DISK_FULL,
          directory,
          "is on a full disk: cannot %s; free space and restart the node".formatted(operation),
          cause);
    }
    return new StorageException(
        Kind.IO_ERROR, directory, "failed: cannot %s: %s".formatted(operation, cause), cause);
  }

  public Kind getKind() {
    return kind;
  }
}
