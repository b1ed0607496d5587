package dev.quorate.testkit.simulation.invariant;

import dev.quorate.raft.message.Message;
import dev.quorate.raft.message.MessageBody;
import dev.quorate.raft.storage.LogEntry;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * As seen in append requests: a term has one leader, and no later leader has another entry at a
 * committed index. No group halts, because no run destroys a majority of its disks.
 */
final class RaftLogsAgree implements Invariant {
  private record GroupTerm(int groupId, long term) {}

  private record GroupIndex(int groupId, long index) {}

  private record Leader(int nodeId, NavigableMap<Long, Long> uncommittedTermsByIndex) {}

  private record Commit(long entryTerm, long leaderTerm) {}

  private final Map<GroupTerm, Leader> leaders = new HashMap<>();
  private final Map<GroupIndex, Commit> commits = new HashMap<>();

  @Override
  public void checkObservation(Observation observation, long nowNanos) {
    if (observation instanceof Observation.RaftMessageSent(Message message)) {
      switch (message.body()) {
        case MessageBody.AppendRequest request -> checkAppend(message, request);
        case MessageBody.HaltNotice notice ->
            throw createViolation("group %d halted: %s", message.groupId(), notice.reason());
        default -> {}
      }
    }
  }

  private void checkAppend(Message message, MessageBody.AppendRequest request) {
    int groupId = message.groupId();
    Leader leader =
        leaders.computeIfAbsent(
            new GroupTerm(groupId, message.term()),
            absent -> new Leader(message.senderNodeId(), new TreeMap<>()));
    if (leader.nodeId() != message.senderNodeId()) {
      throw createViolation(
          "nodes %d and %d lead group %d in term %d",
          leader.nodeId(), message.senderNodeId(), groupId, message.term());
    }
    NavigableMap<Long, Long> terms = leader.uncommittedTermsByIndex();
    long index = request.previous().index();
    for (LogEntry entry : request.entries()) {
      terms.put(++index, entry.term());
      Commit commit = commits.get(new GroupIndex(groupId, index));
      if (commit != null
          && commit.leaderTerm() <= message.term()
          && commit.entryTerm() != entry.term()) {
        throw createViolation("%s overwrites %s at index %d", message, commit, index);
      }
    }
    while (!terms.isEmpty() && terms.firstKey() <= request.commitIndex()) {
      Map.Entry<Long, Long> entry = terms.pollFirstEntry();
      Commit commit = new Commit(entry.getValue(), message.term());
      Commit earlier = commits.putIfAbsent(new GroupIndex(groupId, entry.getKey()), commit);
      if (earlier != null && earlier.entryTerm() != commit.entryTerm()) {
        throw createViolation(
            "group %d has %s and %s at index %d", groupId, earlier, commit, entry.getKey());
      }
    }
  }
}
