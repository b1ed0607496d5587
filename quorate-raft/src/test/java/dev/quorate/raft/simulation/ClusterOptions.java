package dev.quorate.raft.simulation;

import dev.quorate.raft.RaftSettings;

/**
 * The shape of a {@link SimulatedCluster}.
 *
 * @param hidesRestores whether file identities never change, as after a block-level restore
 */
record ClusterOptions(
    int founderCount, RaftSettings settings, int snapshotPaddingBytes, boolean hidesRestores) {

  /** The production timeouts, with limits so low that a few entries reach them. */
  static final RaftSettings SMALL_SETTINGS =
      new RaftSettings(50, 250, 1 << 10, 4 << 10, 16 << 10, 4 << 10, 128 << 10, 8 << 10);

  static ClusterOptions forFounders(int founderCount) {
    return new ClusterOptions(founderCount, SMALL_SETTINGS, 0, false);
  }

  ClusterOptions withSettings(RaftSettings newSettings) {
    return new ClusterOptions(founderCount, newSettings, snapshotPaddingBytes, hidesRestores);
  }

  ClusterOptions withSnapshotPadding(int paddingBytes) {
    return new ClusterOptions(founderCount, settings, paddingBytes, hidesRestores);
  }

  ClusterOptions withHiddenRestores() {
    return new ClusterOptions(founderCount, settings, snapshotPaddingBytes, true);
  }
}
