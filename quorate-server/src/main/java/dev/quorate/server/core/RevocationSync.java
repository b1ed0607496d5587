package dev.quorate.server.core;

import dev.quorate.server.wire.VoterSet;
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

  private final Set<Integer> sourceNodeIds = ConcurrentHashMap.newKeySet();
  private final Set<Certificate> dialedCertificates = ConcurrentHashMap.newKeySet();
  private final Map<Integer, List<VoterSet>> ledGroupsByLoop = new ConcurrentHashMap<>();
  private volatile boolean isComplete;

  public RevocationSync(boolean usesTls) {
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

  void recordLedGroups(int loopIndex, List<VoterSet> groups) {
    ledGroupsByLoop.put(loopIndex, groups);
  }

  /** Returns the voters of the groups that this node leads, as of each loop's last maintenance. */
  List<VoterSet> listLedGroups() {
    return ledGroupsByLoop.values().stream().flatMap(List::stream).toList();
  }

  List<Integer> listMissingSources(List<Integer> peerIds) {
    return peerIds.stream().filter(peerId -> !sourceNodeIds.contains(peerId)).toList();
  }

  void checkMajority(List<Integer> peerIds) {
    if (2 * listMissingSources(peerIds).size() < peerIds.size() + 1) {
      isComplete = true;
    }
  }

  void recordQueryResult(boolean isAnswered) {
    if (isAnswered) {
      isComplete = true;
    }
  }
}
