package dev.quorate.raft.storage;

/**
 * The owner of a data directory, fixed when it is formatted.
 *
 * @param clusterId the cluster that the node belongs to
 * @param nodeId the node's id in that cluster
 * @param founding true only if the directory was formatted together with a new cluster, so that the
 *     node cannot have voted before. Otherwise every group starts as recovering.
 */
public record NodeIdentity(String clusterId, int nodeId, boolean founding) {}
