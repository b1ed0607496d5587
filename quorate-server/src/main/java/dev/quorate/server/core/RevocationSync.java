package dev.quorate.server.core;

import dev.quorate.raft.Role;
import dev.quorate.server.wire.VoterSet;
import java.security.cert.Certificate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tracks whether a starting node has received the revocations that it missed, and whether it still
 * has those that it confirmed. It is thread-safe.
 */
public final class RevocationSync {
  /** The refusal for any certificate but a node's until {@link #isComplete}. */
  public static final String REFUSAL =
      "The node is starting, and has not received the revoked certificates from a majority of the"
          + " nodes";

  private static final Set<Role> INTACT_ROLES =
      Set.of(Role.LEADER, Role.CANDIDATE, Role.FOLLOWER, Role.HALTED);

  private final Set<Certificate> dialedCertificates = ConcurrentHashMap.newKeySet();
  private final Map<Integer, List<VoterSet>> ledGroupsByLoop = new ConcurrentHashMap<>();
  private final Map<Integer, List<Role>> rolesByLoop = new ConcurrentHashMap<>();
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

  void recordRoles(int loopIndex, List<Role> roles) {
    rolesByLoop.put(loopIndex, roles);
  }

  /**
   * Returns whether this node counts toward a majority. An empty or outdated disk may have lost a
   * revocation. A replica votes again only after its leader's messages, which the revocations
   * precede.
   */
  boolean isIntactSource() {
    List<Role> roles = rolesByLoop.values().stream().flatMap(List::stream).toList();
    return roles.stream().anyMatch(INTACT_ROLES::contains)
        || (isComplete && !roles.contains(Role.RECOVERING));
  }

  void recordLedGroups(int loopIndex, List<VoterSet> groups) {
    ledGroupsByLoop.put(loopIndex, groups);
  }

  /** Returns the voters of the groups that this node leads, as of each loop's last maintenance. */
  List<VoterSet> listLedGroups() {
    return ledGroupsByLoop.values().stream().flatMap(List::stream).toList();
  }

  void recordQueryResult(boolean isAnswered) {
    if (isAnswered) {
      isComplete = true;
    }
  }
}
