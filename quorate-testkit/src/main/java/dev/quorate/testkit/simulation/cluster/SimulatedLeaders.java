package dev.quorate.testkit.simulation.cluster;

import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.ResourceName;
import dev.quorate.server.admin.AdminRequest;
import dev.quorate.server.admin.ClusterFormat;
import dev.quorate.server.admin.GroupLeaders;
import dev.quorate.server.admin.LeaderRequests;
import dev.quorate.testkit.simulation.invariant.InvariantViolation;
import java.io.IOException;
import java.lang.reflect.Array;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Passes the requests of one admin command to the simulated leaders. A call runs the scheduler
 * while it waits, so no scheduled task may make one.
 */
public final class SimulatedLeaders implements GroupLeaders {
  private static final int RESPONSE_TIMEOUT_MS = 2_000;
  private static final int RETRY_DELAY_MS = 50;

  private final SimulatedCluster cluster;
  private final long deadlineNanos;

  /** After {@code timeoutMs} every call fails, which interrupts the command. */
  public SimulatedLeaders(SimulatedCluster cluster, long timeoutMs) {
    this.cluster = cluster;
    deadlineNanos =
        cluster.getScheduler().getTimeNanos() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
  }

  @Override
  public int getGroupCount() {
    return cluster.getGroupCount();
  }

  @Override
  public int getFoundingGroupCount() {
    return cluster.getConfig().groupCount();
  }

  @Override
  public boolean hasLeader(int groupId) {
    return cluster.findLeader(groupId).isPresent();
  }

  @Override
  public ClusterFormat getFormat() {
    return new ClusterFormat(FormatVersions.LATEST, FormatVersions.LATEST, List.of(), List.of());
  }

  @Override
  public <R> R callLeader(
      int groupId, AdminRequest request, Class<R> resultType, Predicate<R> isFinal)
      throws IOException {
    if (request instanceof AdminRequest.AssignOwner assign
        && !cluster.getHistory().getLostTransactions().hasAnyLoss()
        && raisesEpoch(assign)) {
      throw new InvariantViolation("OnlyALossNeedsARepair", request.toString());
    }
    Object lastResult = "none";
    while (cluster.getScheduler().getTimeNanos() < deadlineNanos) {
      CompletableFuture<Object> response = sendRequest((AdminRequest.ToLeader) request);
      if (cluster.getScheduler().runUntil(response::isDone, RESPONSE_TIMEOUT_MS)
          && !response.isCompletedExceptionally()) {
        lastResult = response.join();
        cluster.getHistory().recordNote(request + ": " + lastResult);
        R result = resultType.cast(convertResult(lastResult, resultType));
        if (isFinal.test(result)) {
          return result;
        }
      }
      cluster.getScheduler().runFor(RETRY_DELAY_MS);
    }
    throw new IOException("The last answer to " + request + " was " + lastResult);
  }

  private boolean raisesEpoch(AdminRequest.AssignOwner assign) {
    return cluster
        .findLeadingGroup(assign.ownerGroupId())
        .map(
            group ->
                group
                    .getCoordinator()
                    .getInspector()
                    .locateResource(new ResourceName(assign.resourceName())))
        .filter(location -> location.epoch() < assign.epoch())
        .isPresent();
  }

  private CompletableFuture<Object> sendRequest(AdminRequest.ToLeader request) {
    CompletableFuture<Object> response = new CompletableFuture<>();
    int replicaCount = cluster.getConfig().replicasPerGroup();
    cluster
        .findLeader(request.groupId())
        .ifPresentOrElse(
            leader ->
                leader.runOnLoop(
                    request.groupId(),
                    core -> {
                      var _ =
                          LeaderRequests.answerRequest(core, request, "operator", replicaCount)
                              .thenAccept(response::complete);
                    }),
            () -> response.cancel(false));
    return response;
  }

  /** The admin protocol delivers a collection as an array. */
  private static Object convertResult(Object result, Class<?> resultType) {
    return result instanceof Collection<?> elements
        ? elements.toArray((Object[]) Array.newInstance(resultType.getComponentType(), 0))
        : result;
  }
}
