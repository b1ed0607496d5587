package dev.quorate.testkit.simulation;

/** What can go wrong in a run. A restart also steps the process's clock, in either direction. */
enum FaultKind {
  /** Loss, duplication, delay and reordering on every link. */
  UNRELIABLE_NETWORK,
  /** One node loses its peers, or all hosts, in one or both directions. */
  ISOLATE_NODE,
  /** All hosts are split into two random sides, in one or both directions. */
  SPLIT_NETWORK,
  /** Only the link from one node to another fails. */
  BLOCK_LINK,
  /** One node's uplink has little bandwidth, so what it sends queues. */
  SLOW_UPLINK,
  /** One node's packets are lost at random, and retransmitted. */
  LOSSY_NODE,
  RESET_CONNECTIONS,
  /** Single client connections deliver nothing for a while, and then all that they held. */
  STALL_CONNECTIONS,
  /** The node hands over its leaderships and exits, as on SIGTERM. */
  RESTART_NODE,
  PAUSE_NODE,
  /** A kill or a power loss, which drops unsynced writes. */
  CRASH_NODE,
  CRASH_ALL_NODES,
  /** The disk fails after a few more operations, and then the power does. */
  CRASH_DURING_WRITE,
  FAILED_FSYNC,
  FULL_DISK,
  SLOW_DISK,
  EMPTY_DISK,
  OLD_DISK,
  FLIPPED_BIT,
  TRANSFER_LEADERSHIP,
  /** A group gains a replica on another node, and then loses a random one. */
  MOVE_REPLICA,
  PAUSE_INSTANCE,
  CRASH_INSTANCE,
  /** A service presents log positions that no leader has signed. */
  INVENTED_POSITION,
  DATABASE_OUTAGE,
  LOST_DATABASE_SUFFIX
}
