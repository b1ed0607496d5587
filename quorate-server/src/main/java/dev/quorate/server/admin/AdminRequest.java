package dev.quorate.server.admin;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.quorate.coordinator.diagnosis.DiagnosticLog;
import dev.quorate.protocol.BusinessKey;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.UndoOrder;
import dev.quorate.server.config.NodeEndpoint;
import java.util.List;

/**
 * A request to one node. After the Welcome, an operator's connection carries one request and one
 * response at a time, each a JSON document in a frame. The type names are a closed set, and the
 * constructors validate every field before it reaches an event loop.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = AdminRequest.GetStatus.class, name = "get_status"),
  @JsonSubTypes.Type(value = AdminRequest.DescribeCluster.class, name = "describe_cluster"),
  @JsonSubTypes.Type(value = AdminRequest.GetHistory.class, name = "get_history"),
  @JsonSubTypes.Type(value = AdminRequest.ListDecisions.class, name = "list_decisions"),
  @JsonSubTypes.Type(value = AdminRequest.FindDiagnosticRecords.class, name = "find_records"),
  @JsonSubTypes.Type(value = AdminRequest.FenceNode.class, name = "fence_node"),
  @JsonSubTypes.Type(value = AdminRequest.ExcludeNode.class, name = "exclude_node"),
  @JsonSubTypes.Type(value = AdminRequest.ForgetNode.class, name = "forget_node"),
  @JsonSubTypes.Type(value = AdminRequest.RevokeCertificate.class, name = "revoke_certificate"),
  @JsonSubTypes.Type(value = AdminRequest.AddReplica.class, name = "add_replica"),
  @JsonSubTypes.Type(value = AdminRequest.RemoveReplica.class, name = "remove_replica"),
  @JsonSubTypes.Type(value = AdminRequest.ListTransactions.class, name = "list_transactions"),
  @JsonSubTypes.Type(value = AdminRequest.InspectTransactions.class, name = "inspect_transactions"),
  @JsonSubTypes.Type(value = AdminRequest.FindBusinessKey.class, name = "find_business_key"),
  @JsonSubTypes.Type(value = AdminRequest.ListLockWaits.class, name = "list_lock_waits"),
  @JsonSubTypes.Type(value = AdminRequest.ListHotKeys.class, name = "list_hot_keys"),
  @JsonSubTypes.Type(value = AdminRequest.ListConflicts.class, name = "list_conflicts"),
  @JsonSubTypes.Type(value = AdminRequest.ListResolutions.class, name = "list_resolutions"),
  @JsonSubTypes.Type(value = AdminRequest.ResolveConflict.class, name = "resolve_conflict"),
  @JsonSubTypes.Type(value = AdminRequest.ListResources.class, name = "list_resources"),
  @JsonSubTypes.Type(value = AdminRequest.GetDeclarations.class, name = "get_declarations"),
  @JsonSubTypes.Type(value = AdminRequest.RebindResource.class, name = "rebind_resource"),
  @JsonSubTypes.Type(value = AdminRequest.RetireResource.class, name = "retire_resource"),
  @JsonSubTypes.Type(
      value = AdminRequest.StoreFormatVersions.class,
      name = "store_format_versions"),
  @JsonSubTypes.Type(value = AdminRequest.LogFormatVersion.class, name = "log_format_version"),
  @JsonSubTypes.Type(value = AdminRequest.StoreRepairEpoch.class, name = "store_repair_epoch"),
  @JsonSubTypes.Type(value = AdminRequest.FoundGroup.class, name = "found_group"),
  @JsonSubTypes.Type(value = AdminRequest.DiscardGroup.class, name = "discard_group"),
  @JsonSubTypes.Type(value = AdminRequest.StoreGroupCount.class, name = "store_group_count"),
  @JsonSubTypes.Type(value = AdminRequest.LocateResource.class, name = "locate_resource"),
  @JsonSubTypes.Type(value = AdminRequest.MoveResource.class, name = "move_resource"),
  @JsonSubTypes.Type(value = AdminRequest.RepeatMove.class, name = "repeat_move"),
  @JsonSubTypes.Type(value = AdminRequest.InspectOwnership.class, name = "inspect_ownership"),
  @JsonSubTypes.Type(value = AdminRequest.AssignOwner.class, name = "assign_owner"),
  @JsonSubTypes.Type(value = AdminRequest.ListRequestCounts.class, name = "list_request_counts"),
})
public sealed interface AdminRequest {
  /** The most items in one request or response, which bounds the time taken from a leader. */
  int MAX_PAGE_SIZE = 1_000;

  /** A request that changes the cluster, which only an operator may send. */
  sealed interface Change extends AdminRequest {}

  /** Answered with a {@link NodeStatus}. */
  record GetStatus() implements AdminRequest {}

  /** Answered with a {@link ClusterDescription}. */
  record DescribeCluster() implements AdminRequest {}

  /** Answered with a {@link ClusterHistory}. */
  record GetHistory() implements AdminRequest {}

  /** Answered with an array of the node's latest {@code DiagnosticRecord.Decision}. */
  record ListDecisions(DiagnosticLog.Category category, int maxCount) implements AdminRequest {
    public ListDecisions {
      requirePage(0, maxCount);
    }
  }

  /** Answered with the node's {@code DiagnosticRecords}. */
  record FindDiagnosticRecords(List<Long> transactionIds) implements AdminRequest {
    public FindDiagnosticRecords {
      transactionIds = List.copyOf(transactionIds);
      requirePage(0, transactionIds.size());
    }
  }

  /**
   * Makes the recipient refuse {@link AddReplica} for a node during 2 minutes. Answered with
   * whether the fence of the removal {@code commandId} was still current. A restart ends the fence.
   */
  record FenceNode(int nodeId, long commandId) implements Change {
    public FenceNode {
      requireNodeId(nodeId);
    }
  }

  /**
   * Makes the recipient, and every leader that has it in its quorum, refuse {@link AddReplica} for
   * a node permanently. Answered with whether the recipient has stored that durably.
   */
  record ExcludeNode(int nodeId) implements Change {
    public ExcludeNode {
      requireNodeId(nodeId);
    }
  }

  /**
   * Removes a node that hosts no replica from the node list, for good. Answered with true, or
   * refused unless the {@link FenceNode fence} of {@code commandId} is current.
   */
  record ForgetNode(int nodeId, long commandId) implements Change {
    public ForgetNode {
      requireNodeId(nodeId);
    }
  }

  /**
   * Makes every node refuse a certificate, for good. Answered with whether the recipient has stored
   * that durably.
   *
   * @param serialNumber see {@link dev.quorate.server.security.SerialNumbers#formatRevocationId}
   */
  record RevokeCertificate(String serialNumber) implements Change {
    public RevokeCertificate {
      if (!serialNumber.matches("[0-9a-f]{1,40}(:[0-9a-f]{64})?")) {
        throw new IllegalArgumentException(
            "serialNumber must be 1 to 40 hexadecimal digits, optionally with a colon and a digest");
      }
    }
  }

  /**
   * Raises the recipient's format versions. Answered with whether it has stored them durably.
   *
   * @param requiredVersion what the node's binary, peers and clients must support from now on
   * @param clusterVersion a version whose switch is complete in all groups
   */
  record StoreFormatVersions(int requiredVersion, int clusterVersion) implements Change {
    public StoreFormatVersions {
      FormatVersions.requireSupported(requiredVersion);
      FormatVersions.requireSupported(clusterVersion);
      if (clusterVersion > requiredVersion) {
        throw new IllegalArgumentException(
            "clusterVersion %d exceeds requiredVersion %d"
                .formatted(clusterVersion, requiredVersion));
      }
    }
  }

  /**
   * Raises the recipient's {@link dev.quorate.server.core.RepairEpochs repair epoch}. Answered with
   * whether it has stored exactly this one durably.
   */
  record StoreRepairEpoch(long epoch) implements Change {
    public StoreRepairEpoch {
      if (epoch < 0 || epoch > Integer.MAX_VALUE) {
        throw new IllegalArgumentException(
            "epoch must be between 0 and %d, but is %d".formatted(Integer.MAX_VALUE, epoch));
      }
    }
  }

  /** See {@link dev.quorate.server.core.LoopCore#foundGroup}, whose result is the answer. */
  record FoundGroup(int groupId, long abandonedTerm) implements Change {
    public FoundGroup {
      requireGroupCount(groupId + 1);
    }
  }

  /** See {@link dev.quorate.server.core.LoopCore#discardGroup}, whose result is the answer. */
  record DiscardGroup(int groupId, long maxTerm) implements Change {
    public DiscardGroup {
      requireGroupCount(groupId + 1);
    }
  }

  /** Raises the recipient's group count. Answered with whether it has stored that durably. */
  record StoreGroupCount(int groupCount) implements Change {
    public StoreGroupCount {
      requireGroupCount(groupCount);
    }
  }

  /** A request that only the leader of a group answers. */
  sealed interface ToLeader extends AdminRequest {
    int groupId();
  }

  /** Answered with a {@link dev.quorate.raft.MembershipChangeResult}. */
  record AddReplica(int groupId, int nodeId) implements ToLeader, Change {
    public AddReplica {
      requireNodeId(nodeId);
    }
  }

  /** Answered with a {@link dev.quorate.raft.MembershipChangeResult}. */
  record RemoveReplica(int groupId, int nodeId) implements ToLeader, Change {
    public RemoveReplica {
      requireNodeId(nodeId);
    }
  }

  /** Answered with an array of {@code TransactionView}. */
  record ListTransactions(int groupId, long afterTransactionId, int maxCount) implements ToLeader {
    public ListTransactions {
      requirePage(afterTransactionId, maxCount);
    }
  }

  /** Answered with an array of {@link TransactionReport}, each limited to this group's share. */
  record InspectTransactions(int groupId, List<Long> transactionIds) implements ToLeader {
    public InspectTransactions {
      transactionIds = List.copyOf(transactionIds);
      requirePage(0, transactionIds.size());
    }
  }

  /** Answered with the id of the key's latest transaction, or 0. */
  record FindBusinessKey(int groupId, String key) implements ToLeader {
    public FindBusinessKey {
      key = new BusinessKey(key).value();
    }
  }

  /** Answered with an array of {@code LockWaitView}. */
  record ListLockWaits(int groupId, int maxCount) implements ToLeader {
    public ListLockWaits {
      requirePage(0, maxCount);
    }
  }

  /** Answered with an array of {@code HotKeyView}. */
  record ListHotKeys(int groupId, int maxCount) implements ToLeader {
    public ListHotKeys {
      requirePage(0, maxCount);
    }
  }

  /** Answered with an array of {@code ParticipationView}. */
  record ListConflicts(int groupId, long afterTransactionId, int maxCount) implements ToLeader {
    public ListConflicts {
      requirePage(afterTransactionId, maxCount);
    }
  }

  /** Answered with an array of {@code ResolutionView}. */
  record ListResolutions(int groupId) implements ToLeader {}

  /** Answered with whether the conflict was parked. {@code note} is logged with the choice. */
  record ResolveConflict(
      int groupId, String resourceName, long transactionId, UndoOrder.Mode mode, String note)
      implements ToLeader, Change {
    public ResolveConflict {
      var _ = new ResourceName(resourceName);
      if (mode == UndoOrder.Mode.UNRECOGNIZED) {
        throw new IllegalArgumentException("mode must be VERIFY, RESTORE or KEEP");
      }
    }
  }

  /** Answered with an array of {@link ResourceStatus}. */
  record ListResources(int groupId) implements ToLeader {}

  /** Answered with an array of one {@code DeclarationsView}, or of none for an unknown resource. */
  record GetDeclarations(int groupId, String resourceName) implements ToLeader {
    public GetDeclarations {
      var _ = new ResourceName(resourceName);
    }
  }

  /** Answered with a {@code ResourceChange}. Its repetitions have the same {@code commandId}. */
  record RebindResource(int groupId, String resourceName, long serverId, long commandId)
      implements ToLeader, Change {
    public RebindResource {
      var _ = new ResourceName(resourceName);
      if (serverId == 0 || commandId == 0) {
        throw new IllegalArgumentException("serverId and commandId must not be 0");
      }
    }
  }

  /** Answered with a {@code ResourceChange}. */
  record RetireResource(int groupId, String resourceName, boolean discardsOrders)
      implements ToLeader, Change {
    public RetireResource {
      var _ = new ResourceName(resourceName);
    }
  }

  /** Makes a group log its switch to {@code version}. Answered with a {@link SwitchProgress}. */
  record LogFormatVersion(int groupId, int version) implements ToLeader, Change {
    public LogFormatVersion {
      FormatVersions.requireSupported(version);
    }
  }

  /** Answered with a {@code LocationView}. */
  record LocateResource(int groupId, String resourceName) implements ToLeader {
    public LocateResource {
      var _ = new ResourceName(resourceName);
    }
  }

  /** Answered with a {@code ResourceChange}. {@code epoch} is the number of earlier moves. */
  record MoveResource(int groupId, String resourceName, int epoch, int targetGroupId)
      implements ToLeader, Change {
    public MoveResource {
      var _ = new ResourceName(resourceName);
      requireGroupCount(targetGroupId + 1);
    }
  }

  /** Answered with an {@code OwnershipView}. */
  record InspectOwnership(int groupId, String resourceName) implements ToLeader {
    public InspectOwnership {
      var _ = new ResourceName(resourceName);
    }
  }

  /** Corrects a group that has lost a move. Answered with a {@code ResourceChange}. */
  record AssignOwner(int groupId, String resourceName, int epoch, int ownerGroupId)
      implements ToLeader, Change {
    public AssignOwner {
      var _ = new ResourceName(resourceName);
      requireGroupCount(ownerGroupId + 1);
    }
  }

  /** Offers a resource again to an owner that has lost its move. Answered with true. */
  record RepeatMove(int groupId, String resourceName) implements ToLeader, Change {
    public RepeatMove {
      var _ = new ResourceName(resourceName);
    }
  }

  /** Answered with an array of {@code RequestCountView}. */
  record ListRequestCounts(int groupId) implements ToLeader {}

  private static void requireGroupCount(int groupCount) {
    if (groupCount < 1 || groupCount > Limits.MAX_GROUP_COUNT) {
      throw new IllegalArgumentException(
          "A cluster has 1 to %d groups, whose ids start at 0, and not %d"
              .formatted(Limits.MAX_GROUP_COUNT, groupCount));
    }
  }

  private static void requireNodeId(int nodeId) {
    if (nodeId < 1 || nodeId > NodeEndpoint.MAX_ID) {
      throw new IllegalArgumentException(
          "A node id is between 1 and " + NodeEndpoint.MAX_ID + ", not " + nodeId);
    }
  }

  private static void requirePage(long afterTransactionId, int itemCount) {
    if (afterTransactionId < 0 || itemCount < 1 || itemCount > MAX_PAGE_SIZE) {
      throw new IllegalArgumentException(
          "A page has 1 to %d items after a non-negative id, not %d after %d"
              .formatted(MAX_PAGE_SIZE, itemCount, afterTransactionId));
    }
  }
}
