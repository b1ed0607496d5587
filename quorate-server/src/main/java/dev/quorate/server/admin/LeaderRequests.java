package dev.quorate.server.admin;

import static java.util.stream.Collectors.groupingBy;

import com.google.protobuf.ByteString;
import dev.quorate.coordinator.GroupInspector;
import dev.quorate.protocol.BusinessKey;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.raft.Member;
import dev.quorate.raft.Replica;
import dev.quorate.server.core.HostedGroup;
import dev.quorate.server.core.LoopCore;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Answers the requests that are addressed to a group's leader, on that group's loop. */
public final class LeaderRequests {
  private LeaderRequests() {}

  /** The result stays incomplete if leadership ends before the answer is known. */
  public static CompletableFuture<Object> answerRequest(
      LoopCore core, AdminRequest.ToLeader request, String operatorName, int replicaCount) {
    HostedGroup group = core.findGroup(request.groupId());
    if (group == null || !group.getReplica().isLeading()) {
      return CompletableFuture.failedFuture(
          new IOException("The node does not lead group " + request.groupId()));
    }
    return switch (request) {
      case AdminRequest.AddReplica add ->
          core.isNodeKnown(add.nodeId())
              ? CompletableFuture.completedFuture(
                  group.getReplica().addMember(add.nodeId(), ByteString.EMPTY))
              : CompletableFuture.failedFuture(
                  new IOException("The leader has no address for node " + add.nodeId()));
      case AdminRequest.RemoveReplica remove ->
          removeReplica(group.getReplica(), remove.nodeId(), replicaCount);
      case AdminRequest.ListTransactions page ->
          readState(
              group, state -> state.listTransactions(page.afterTransactionId(), page.maxCount()));
      case AdminRequest.InspectTransactions inspect ->
          readState(group, state -> reportTransactions(state, inspect));
      case AdminRequest.FindBusinessKey find ->
          readState(group, state -> state.findKeyTransactionId(new BusinessKey(find.key())));
      case AdminRequest.ListLockWaits page ->
          readState(group, state -> state.listLockWaits(page.maxCount()));
      case AdminRequest.ListHotKeys page ->
          readState(group, state -> state.listHotKeys(page.maxCount()));
      case AdminRequest.ListConflicts page ->
          readState(
              group, state -> state.listConflicts(page.afterTransactionId(), page.maxCount()));
      case AdminRequest.ListResources _ ->
          readState(
              group,
              _ ->
                  group.getCoordinator().getStatistics().resources().stream()
                      .map(
                          resource -> ResourceStatus.describeResource(resource, group.getGroupId()))
                      .toList());
      case AdminRequest.GetDeclarations get ->
          readState(
              group,
              inspector ->
                  Stream.ofNullable(
                          inspector.findDeclarations(new ResourceName(get.resourceName())))
                      .toList());
      case AdminRequest.RebindResource rebind ->
          readState(
              group,
              state ->
                  state.rebindResource(
                      new ResourceName(rebind.resourceName()),
                      rebind.serverId(),
                      rebind.commandId()));
      case AdminRequest.RetireResource retire ->
          readState(
              group,
              state ->
                  state.retireResource(
                      new ResourceName(retire.resourceName()), retire.discardsOrders()));
      case AdminRequest.LocateResource locate ->
          readState(group, state -> state.locateResource(new ResourceName(locate.resourceName())));
      case AdminRequest.MoveResource move ->
          readState(
              group,
              state ->
                  state.moveResource(
                      new ResourceName(move.resourceName()), move.epoch(), move.targetGroupId()));
      case AdminRequest.InspectOwnership inspect ->
          readState(
              group, state -> state.inspectOwnership(new ResourceName(inspect.resourceName())));
      case AdminRequest.AssignOwner assign ->
          readState(
              group,
              state ->
                  state.assignOwner(
                      new ResourceName(assign.resourceName()),
                      assign.epoch(),
                      assign.ownerGroupId()));
      case AdminRequest.RepeatMove repeat ->
          readState(
              group,
              state -> {
                state.repeatMove(new ResourceName(repeat.resourceName()));
                return true;
              });
      case AdminRequest.ListRequestCounts _ -> readState(group, GroupInspector::listRequestCounts);
      case AdminRequest.LogFormatVersion log ->
          readState(
              group, _ -> SwitchProgress.advanceSwitch(group.getCoordinator(), log.version()));
      case AdminRequest.ListResolutions _ -> readState(group, GroupInspector::listResolutions);
      case AdminRequest.ResolveConflict resolve -> resolveConflict(group, resolve, operatorName);
    };
  }

  /** A command's plan can be stale, as when another command runs. */
  private static CompletableFuture<Object> removeReplica(
      Replica replica, int nodeId, int replicaCount) {
    List<Member> voters = replica.getStatus().membership().getVoters();
    if (voters.size() <= replicaCount
        && voters.stream().anyMatch(voter -> voter.nodeId() == nodeId)) {
      return CompletableFuture.failedFuture(
          new IOException(
              "Without node %d, group %d would have fewer than %d voters; start or replace its stopped members, and repeat the command"
                  .formatted(nodeId, replica.getStatus().groupId(), replicaCount)));
    }
    return CompletableFuture.completedFuture(replica.removeMember(nodeId));
  }

  /** Reads after a quorum round, so that an operator never acts on a replaced leader's state. */
  private static CompletableFuture<Object> readState(
      HostedGroup group, Function<GroupInspector, Object> reader) {
    CompletableFuture<Object> result = new CompletableFuture<>();
    group
        .getReplica()
        .runLinearizableRead(
            () -> result.complete(reader.apply(group.getCoordinator().getInspector())));
    return result;
  }

  private static List<TransactionReport> reportTransactions(
      GroupInspector state, AdminRequest.InspectTransactions request) {
    Map<Long, List<GroupInspector.ParticipationView>> participations =
        state.findParticipations(request.transactionIds()).stream()
            .collect(groupingBy(GroupInspector.ParticipationView::transactionId));
    return request.transactionIds().stream()
        .map(
            id -> {
              boolean isHome = TransactionIds.getGroupId(id) == request.groupId();
              return new TransactionReport(
                  id,
                  isHome ? state.getOutcome(id) : null,
                  isHome ? state.findTransaction(id) : null,
                  participations.getOrDefault(id, List.of()),
                  /* diagnosis= */ null);
            })
        .toList();
  }

  private static CompletableFuture<Object> resolveConflict(
      HostedGroup group, AdminRequest.ResolveConflict request, String operatorName) {
    CompletableFuture<Object> result = new CompletableFuture<>();
    String attribution =
        "%s at %s: %s"
            .formatted(operatorName, Instant.now().truncatedTo(ChronoUnit.SECONDS), request.note());
    group
        .getCoordinator()
        .getInspector()
        .resolveConflict(
            request.resourceName(),
            request.transactionId(),
            request.mode(),
            attribution,
            result::complete);
    return result;
  }
}
