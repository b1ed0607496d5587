package dev.quorate.testkit.participant;

import dev.quorate.testkit.history.BranchResult;

/** Receives the response to a {@link BranchCall}. */
@FunctionalInterface
public interface BranchCallback {
  /** {@code receipt} is empty if the instance has returned none. */
  void handleResponse(BranchResult result, String receipt);

  /** Ends a call that has no receipt. */
  default void handleFailure(BranchResult result) {
    handleResponse(result, "");
  }
}
