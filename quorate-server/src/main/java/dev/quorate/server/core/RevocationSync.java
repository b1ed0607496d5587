package dev.quorate.server.core;

import java.security.cert.Certificate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tracks whether a starting node has received the revocations that it missed. A confirmed
 * revocation is stored by a majority of the nodes, so any majority has it. It is thread-safe.
 */
public final class RevocationSync {
  /** The refusal for any certificate but a node's until {@link #isComplete}. */
  public static final String REFUSAL =
      "The node is starting, and has not received the revoked certificates from a majority of the"
          + " nodes";

  /**
   * After this time a group's leader suffices, because its group may be a minority of the nodes.
   */
  private static final long MAJORITY_TIMEOUT_MS = 1_000;

  private final int nodeId;
  private final Set<Integer> sourceNodeIds = ConcurrentHashMap.newKeySet();
  private final Set<Certificate> dialedCertificates = ConcurrentHashMap.newKeySet();
  private final Map<Integer, List<Integer>> leaderNodeIdsByLoop = new ConcurrentHashMap<>();
  private volatile boolean isComplete;

  public RevocationSync(int nodeId, boolean usesTls) {
    this.nodeId = nodeId;
    isComplete = !usesTls;
  }

  public boolean isComplete() {
    return isComplete;
  }

  /** Records a certificate that has answered this node's own connection to a peer's address. */
  public void addDialedCertificate(Certificate certificate) {
    dialedCertificates.add(certificate);
  }

  public boolean isDialedCertificate(Certificate certificate) {
    return dialedCertificates.contains(certificate);
  }

  /** Records that all revocations of {@code peerId} are in effect on this node. */
  void addSource(int peerId) {
    sourceNodeIds.add(peerId);
  }

  void recordLeaders(int loopIndex, List<Integer> leaderNodeIds) {
    leaderNodeIdsByLoop.put(loopIndex, leaderNodeIds);
  }

  /** Returns the leaders of this node's groups, as of each loop's last maintenance. */
  List<Integer> listLeaderNodeIds() {
    return leaderNodeIdsByLoop.values().stream().flatMap(List::stream).toList();
  }

  List<Integer> listMissingSources(List<Integer> peerIds) {
    return peerIds.stream().filter(peerId -> !sourceNodeIds.contains(peerId)).toList();
  }

  void checkMajority(List<Integer> peerIds) {
    if (2 * listMissingSources(peerIds).size() < peerIds.size() + 1) {
      isComplete = true;
    }
  }

  void checkLeader(int leaderNodeId, long uptimeMs) {
    if (uptimeMs >= MAJORITY_TIMEOUT_MS
        && (leaderNodeId == nodeId || sourceNodeIds.contains(leaderNodeId))) {
      isComplete = true;
    }
  }
}
