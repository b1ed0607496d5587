package dev.quorate.testkit.load;

import dev.quorate.client.OutgoingCall;
import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.participant.BranchCall;
import dev.quorate.testkit.participant.BranchCaller;
import it.unimi.dsi.fastutil.HashCommon;

/** Spreads branch calls over the instances of a database and fails over among them. */
final class BranchRouter {
  private final BranchCaller caller;

  /** By database index. Unlike the catalog's lists, it is small enough to stay in the cache. */
  private final int[][] instanceIndexesByDatabase;

  BranchRouter(Catalog catalog, BranchCaller caller) {
    this.caller = caller;
    instanceIndexesByDatabase =
        catalog.listDatabases().stream()
            .map(database -> catalog.listInstances(database.index()))
            .map(instances -> instances.stream().mapToInt(Catalog.Instance::index).toArray())
            .toArray(int[][]::new);
  }

  /** Receives the result of a call, and the instance that was called last. */
  @FunctionalInterface
  interface ResultHandler {
    void handleResult(int branchIndex, int instanceIndex, BranchResult result);
  }

  /**
   * Calls a responsive instance, if there is one, and another only if the branch did not run.
   * {@code outgoingCall} gets the receipt before {@code handler} runs.
   */
  void routeCall(
      BranchCall call, OutgoingCall outgoingCall, long deadlineUs, ResultHandler handler) {
    int[] instanceIndexes = instanceIndexesByDatabase[call.write().databaseIndex()];
    int position = Math.floorMod(HashCommon.mix(call.transactionId()), instanceIndexes.length);
    for (int skipCount = 0;
        skipCount < instanceIndexes.length && !caller.isResponsive(instanceIndexes[position]);
        skipCount++) {
      position = (position + 1) % instanceIndexes.length;
    }
    callInstance(
        instanceIndexes, position, instanceIndexes.length, call, outgoingCall, deadlineUs, handler);
  }

  private void callInstance(
      int[] instanceIndexes,
      int position,
      int remainingAttemptCount,
      BranchCall call,
      OutgoingCall outgoingCall,
      long deadlineUs,
      ResultHandler handler) {
    int instanceIndex = instanceIndexes[position % instanceIndexes.length];
    caller.callBranch(
        instanceIndex,
        call,
        deadlineUs,
        (result, receipt) -> {
          if (result == BranchResult.UNREACHABLE && remainingAttemptCount > 1) {
            callInstance(
                instanceIndexes,
                position + 1,
                remainingAttemptCount - 1,
                call,
                outgoingCall,
                deadlineUs,
                handler);
          } else {
            outgoingCall.recordReceipt(receipt);
            handler.handleResult(call.branchIndex(), instanceIndex, result);
          }
        });
  }
}
