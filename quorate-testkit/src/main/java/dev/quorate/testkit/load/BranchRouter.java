package dev.quorate.testkit.load;

import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.participant.BranchCall;
import dev.quorate.testkit.participant.BranchCaller;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;

/** Spreads branch calls over the instances of a database and fails over among them. */
record BranchRouter(Catalog catalog, BranchCaller caller) {
  /** Receives the result of a call, and the instance that was called last. */
  @FunctionalInterface
  interface ResultHandler {
    void handleResult(int instanceIndex, BranchResult result);
  }

  /** Calls a responsive instance, if there is one, and another only if the branch did not run. */
  void routeCall(BranchCall call, long deadlineUs, ResultHandler handler) {
    List<Catalog.Instance> instances = catalog.listInstances(call.write().databaseIndex());
    int position = Math.floorMod(HashCommon.mix(call.transactionId()), instances.size());
    for (int skipCount = 0;
        skipCount < instances.size() && !caller.isResponsive(instances.get(position).index());
        skipCount++) {
      position = (position + 1) % instances.size();
    }
    callInstance(instances, position, instances.size(), call, deadlineUs, handler);
  }

  private void callInstance(
      List<Catalog.Instance> instances,
      int position,
      int remainingAttemptCount,
      BranchCall call,
      long deadlineUs,
      ResultHandler handler) {
    int instanceIndex = instances.get(position % instances.size()).index();
    caller.callBranch(
        instanceIndex,
        call,
        deadlineUs,
        result -> {
          if (result == BranchResult.UNREACHABLE && remainingAttemptCount > 1) {
            callInstance(
                instances, position + 1, remainingAttemptCount - 1, call, deadlineUs, handler);
          } else {
            handler.handleResult(instanceIndex, result);
          }
        });
  }
}
