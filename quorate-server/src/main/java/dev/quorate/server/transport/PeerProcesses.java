package dev.quorate.server.transport;

import dev.quorate.protocol.wire.NodeProcess;
import dev.quorate.server.core.DuplicateNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Selects one of the processes that have the same node id, as when a machine returns beside its
 * replacement. A process is refused only while one of a higher rank has an open connection. Every
 * node uses the same order, so all select the same one. It is thread-safe.
 *
 * <p>The rank serves only availability: Raft's incarnations keep either choice safe.
 */
final class PeerProcesses {
  /** The directory comes first, so that a restart of a replaced machine does not raise its rank. */
  private static final Comparator<NodeProcess> RANK_ORDER =
      Comparator.comparingLong(NodeProcess::getDirectoryTimeNs)
          .thenComparingLong(NodeProcess::getStartTimeMs)
          .thenComparing(NodeProcess::getAddress);

  /** A refused process connects again every second. */
  private static final long REPORT_DURATION_MS = 5_000;

  private static final class Peer {
    /** Has one element for each open connection. */
    final List<NodeProcess> connectedProcesses = new ArrayList<>();

    NodeProcess refusedProcess = NodeProcess.getDefaultInstance();
    long refusalCount;
    long refusalTimeMs;
  }

  private final Map<Integer, Peer> peersByNodeId = new TreeMap<>();
  private volatile NodeProcess ownProcess = NodeProcess.getDefaultInstance();

  NodeProcess getOwnProcess() {
    return ownProcess;
  }

  void setOwnProcess(NodeProcess process) {
    ownProcess = process;
  }

  /** Checks a new connection, and records the refusal that it returns. */
  synchronized Optional<String> checkNewConnection(int nodeId, NodeProcess process) {
    Optional<String> refusal = findRefusal(nodeId, process);
    if (refusal.isPresent()) {
      Peer peer = getPeer(nodeId);
      peer.refusedProcess = process;
      peer.refusalCount++;
      peer.refusalTimeMs = EventLoop.getMonotonicTimeMs();
    }
    return refusal;
  }

  /** Returns why {@code process} must have no connection now, if another one outranks it. */
  synchronized Optional<String> findRefusal(int nodeId, NodeProcess process) {
    return findHigherProcess(nodeId, process)
        .map(
            higher ->
                "Node %d also runs at %s, so the older process at %s is refused"
                    .formatted(nodeId, higher.getAddress(), process.getAddress()));
  }

  synchronized long getRefusalCount(int nodeId) {
    return getPeer(nodeId).refusalCount;
  }

  synchronized void addConnection(int nodeId, NodeProcess process) {
    getPeer(nodeId).connectedProcesses.add(process);
  }

  synchronized void removeConnection(int nodeId, NodeProcess process) {
    getPeer(nodeId).connectedProcesses.remove(process);
  }

  synchronized List<DuplicateNode> listDuplicateNodes() {
    List<DuplicateNode> duplicates = new ArrayList<>();
    peersByNodeId.forEach(
        (nodeId, peer) -> {
          if (EventLoop.getMonotonicTimeMs() - peer.refusalTimeMs <= REPORT_DURATION_MS
              && findHigherProcess(nodeId, peer.refusedProcess).isPresent()) {
            duplicates.add(new DuplicateNode(nodeId, peer.refusedProcess.getAddress()));
          }
        });
    return duplicates;
  }

  /** Release 0.4 does not describe its process, and neither outranks nor is outranked. */
  private Optional<NodeProcess> findHigherProcess(int nodeId, NodeProcess process) {
    return process.getAddress().isEmpty()
        ? Optional.empty()
        : getPeer(nodeId).connectedProcesses.stream()
            .max(RANK_ORDER)
            .filter(highest -> RANK_ORDER.compare(highest, process) > 0);
  }

  private Peer getPeer(int nodeId) {
    return peersByNodeId.computeIfAbsent(nodeId, _ -> new Peer());
  }
}
