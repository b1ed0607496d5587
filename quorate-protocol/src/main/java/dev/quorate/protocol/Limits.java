package dev.quorate.protocol;

/** Limits of the protocol. A client checks them before it sends, and a node checks them again. */
public final class Limits {
  public static final int MAX_GROUP_COUNT = 1 << TransactionIds.GROUP_BITS;

  /** The size of a frame between a client and a node, without its length prefix. */
  public static final int MAX_FRAME_BYTES = 16 << 20;

  /** Keys that one transaction locks in one resource, and so also keys in one request. */
  public static final int MAX_KEY_COUNT = 100_000;

  /** The size of an encoded {@link LockKey}; a longer key is shortened with a digest. */
  public static final int MAX_KEY_BYTES = 128;

  public static final int MAX_BRANCH_COUNT = 1_000;
  public static final int MAX_TIMEOUT_MS = 3_600_000;
  public static final int MAX_RESOURCE_NAME_LENGTH = 128;

  /** Characters of a failure or conflict description that a node retains. */
  public static final int MAX_DESCRIPTION_LENGTH = 8_192;

  private Limits() {}
}
