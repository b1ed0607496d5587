import dev.quorate.client.*;
import dev.quorate.protocol.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/** The control resumes the followers after 6 s instead of 35 s. */
public class OutcomeExpiresAtDecision {
  public static void main(String[] arguments) {
    Harness.runMain(arguments, (harness, isControl) -> {
      harness.startCluster(3, 1, "[coordinator]\noutcome_retention = \"20s\"\n");
      QuorateClient client = harness.connectClient("initiator");
      CompletableFuture<String> order = new CompletableFuture<>();
      Resource resource = client.openResource(new ResourceName("stock"), batch -> {
        if (!batch.cleanupTransactionIds().isEmpty()) order.complete("COMMITTED");
        if (!batch.undos().isEmpty()) order.complete("ROLLED_BACK");
        return CompletableFuture.completedFuture(PhaseTwoReport.ALL_APPLIED);
      });
      List<Integer> followerIds = new ArrayList<>(List.of(1, 2, 3));
      followerIds.remove((Integer) harness.findLeaderNodeId(0));
      GlobalTransaction transaction = Fixtures.beginTransaction(client, 5);
      Branch branch = resource.openBranch(transaction.getContext());
      branch.acquire(Fixtures.createKeys(1, 1), List.of());
      branch.vote(BranchVote.PREPARED);
      Thread.sleep(1000);
      for (int nodeId : followerIds) harness.signalNode(nodeId, "STOP");
      long pauseStartMs = System.currentTimeMillis();
      String commitResult = Fixtures.getResultCode(transaction.commitAsync());
      if (!commitResult.equals("OUTCOME_UNKNOWN")) throw new IllegalStateException("expected OUTCOME_UNKNOWN, got " + commitResult);
      Thread.sleep(Math.max(0, pauseStartMs + (isControl ? 6_000 : 35_000) - System.currentTimeMillis()));
      long resumeMs = System.currentTimeMillis();
      for (int nodeId : followerIds) harness.signalNode(nodeId, "CONT");
      String expected = order.get(15, TimeUnit.SECONDS);
      Thread.sleep(1000);
      Outcome outcome = client.queryOutcome(transaction.getId());
      System.out.println("commit: " + commitResult + "; phase two: " + expected + "; query " + (System.currentTimeMillis() - resumeMs)
          + " ms after the majority returned: " + outcome + " (outcome_retention = 20 s)");
      return outcome.name().equals(expected);
    });
  }
}
