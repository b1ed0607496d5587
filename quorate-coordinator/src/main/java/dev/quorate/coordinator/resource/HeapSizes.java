package dev.quorate.coordinator.resource;

/**
 * The bytes of heap that each part of a resource takes, with compressed references and with hash
 * tables that have just doubled. journal/decisions/coordinator/memory-budget.md compares them with
 * measurements.
 */
final class HeapSizes {
  static final long RESOURCE = 8 << 10;

  /** A participation without its keys. A pending one includes its order in the leader. */
  static final long OPEN_PARTICIPATION = 184;

  static final long PENDING_PARTICIPATION = 168;

  /** A key or a mark in its participation's array and in a table of the holders by key. */
  static final long HELD_KEY = 48;

  /** The set of a key that has several holders, and each holder in it. */
  static final long HOLDER_SET = 128;

  static final long SET_HOLDER = 32;

  /** A waiter and each of its keys, with the request that the leader keeps for it. */
  static final long WAITER = 512;

  static final long AWAITED_KEY = 256;

  /** A counter in the {@link EscrowTable}, and each of its amounts. */
  static final long ESCROW_COUNTER = 288;

  static final long HELD_AMOUNT = 168;

  private HeapSizes() {}
}
