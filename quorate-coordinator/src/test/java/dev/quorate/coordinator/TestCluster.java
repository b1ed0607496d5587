package dev.quorate.coordinator;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.quorate.coordinator.diagnosis.DiagnosticLog;
import dev.quorate.coordinator.format.GroupMessage;
import dev.quorate.protocol.Batching;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.RollbackCause;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Groups on one thread with a manual clock. Transactions begin in a group without resources. */
final class TestCluster {
  static final int GROUP_COUNT = 3;
  static final int TIMEOUT_MS = 5_000;

  final MemoryBudget memoryBudget;
  long timeMs = 1_000;
  int formatVersion;
  int roundTripUs;
  int batchLevel = Batching.FULL_LEVEL;
  int sentProbeCount;
  int maxMessageBytes;
  final DiagnosticLog diagnostics = new DiagnosticLog(1 << 16, () -> Instant.ofEpochMilli(timeMs));

  /** Messages to these groups are held back. */
  Set<Integer> unreachableGroupIds = Set.of();

  private final List<TestGroup> groups;
  private final List<Message> messages = new ArrayList<>();

  @SuppressWarnings("ArrayRecordComponent")
  private record Message(int groupId, byte[] content) {}

  TestCluster() {
    this(CoordinatorSettings.DEFAULTS);
  }

  TestCluster(CoordinatorSettings settings) {
    this(settings, 1 << 30);
  }

  TestCluster(CoordinatorSettings settings, long budgetBytes) {
    this(settings, budgetBytes, FormatVersions.LATEST);
  }

  private TestCluster(CoordinatorSettings settings, long budgetBytes, int formatVersion) {
    this.formatVersion = formatVersion;
    memoryBudget = new MemoryBudget(1, budgetBytes, budgetBytes / 64);
    groups =
        IntStream.range(0, GROUP_COUNT)
            .mapToObj(groupId -> new TestGroup(this, groupId, GROUP_COUNT, settings))
            .collect(Collectors.toCollection(ArrayList::new));
    groups.forEach(TestGroup::runTurn);
  }

  static TestCluster startAtFormatVersion(int formatVersion) {
    return new TestCluster(CoordinatorSettings.DEFAULTS, 1 << 30, formatVersion);
  }

  /** Has every group log the switch, and then announces {@code version} to the clients. */
  void enableFormatVersion(int version) {
    groups.forEach(group -> group.coordinator.raiseFormatVersion(version));
    runUntilIdle();
    formatVersion = version;
  }

  TestGroup getGroup(int groupId) {
    return groups.get(groupId);
  }

  /** Routes the messages and new connections of {@code groupId} to {@code leader}. */
  void setLeader(int groupId, TestGroup leader) {
    groups.set(groupId, leader);
  }

  /** Elects another replica, which starts from a snapshot. The returned old leader still serves. */
  TestGroup replaceLeader(int groupId) throws IOException {
    TestGroup successor = new TestGroup(this, groupId, GROUP_COUNT, CoordinatorSettings.DEFAULTS);
    successor.copyState(getGroup(groupId));
    successor.electLeader();
    return groups.set(groupId, successor);
  }

  TestClient connectToHome() {
    return new TestClient(this, 0);
  }

  /** Connects an instance of the resource that lives in the group {@code groupId}. */
  TestInstance connectInstance(int groupId) {
    return new TestInstance(this, groupId);
  }

  long begin() {
    return connectToHome().begin(TIMEOUT_MS).getReply().getTransactionId();
  }

  TestClient.Call commit(long transactionId) {
    return new TestClient(this, TransactionIds.getGroupId(transactionId))
        .decide(transactionId, null);
  }

  Reply rollBack(long transactionId) {
    return connectToHome().decide(transactionId, RollbackCause.REQUESTED).getReply();
  }

  void send(int groupId, byte[] content) {
    try {
      sentProbeCount += GroupMessage.parseFrom(content).getProbesCount();
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
    maxMessageBytes = Math.max(maxMessageBytes, content.length);
    messages.add(new Message(groupId, content));
  }

  /** Returns an action that sends a duplicate of each message that is undelivered now. */
  Runnable copyMessages() {
    List<Message> duplicates = List.copyOf(messages);
    return () -> messages.addAll(duplicates);
  }

  void dropMessages() {
    messages.clear();
  }

  long countHeldMessages(int minByteCount) {
    return messages.stream().filter(each -> each.content().length >= minByteCount).count();
  }

  /** Runs turns and delivers messages until nothing more happens at the current time. */
  void runUntilIdle() {
    for (boolean hasProgress = true; hasProgress; ) {
      hasProgress = false;
      for (TestGroup group : groups) {
        hasProgress |= group.runTurn();
      }
      List<Message> deliverable =
          messages.stream().filter(each -> !unreachableGroupIds.contains(each.groupId())).toList();
      messages.removeAll(deliverable);
      deliverable.forEach(
          each -> getGroup(each.groupId()).coordinator.handleGroupMessage(each.content()));
      hasProgress |= !deliverable.isEmpty();
    }
  }

  /** Lets {@code durationMs} pass in steps of 10 ms. */
  void runFor(long durationMs) {
    for (long endMs = timeMs + durationMs; timeMs < endMs; ) {
      timeMs = Math.min(endMs, timeMs + 10);
      runUntilIdle();
    }
  }
}
