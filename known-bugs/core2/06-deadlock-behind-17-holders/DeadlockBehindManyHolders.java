import dev.quorate.client.*;
import dev.quorate.protocol.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/** A cycle of two transactions, of which one shares a reservation with 200 others; the control has 10 others. */
public class DeadlockBehindManyHolders {
  public static void main(String[] arguments) {
    Harness.runMain(arguments, (harness, isControl) -> {
      harness.startCluster(3, 1, Harness.STABLE_LEADERS);
      QuorateClient client = harness.connectClient("stock");
      Resource stock = Fixtures.openResource(client, "stock", 0, 1);
      int undetectedCount = 0;
      for (int trial = 0; trial < 3; trial++) {
        List<LockKey> sharedRow = Fixtures.createKeys(2 * trial, 1), exclusiveRow = Fixtures.createKeys(2 * trial + 1, 1);
        GlobalTransaction reserver = null;
        for (int index = 0; index <= (isControl ? 10 : 200); index++) {
          reserver = Fixtures.beginTransaction(client, 120);
          Branch branch = stock.openBranch(reserver.getContext());
          branch.acquire(List.of(), sharedRow);
          branch.vote(BranchVote.PREPARED);
        }
        Branch writer = stock.openBranch(Fixtures.beginTransaction(client, 120).getContext());
        writer.acquire(exclusiveRow, List.of());
        long startMs = System.currentTimeMillis();
        String result = Fixtures.getResultCode(CompletableFuture.anyOf(writer.acquireAsync(sharedRow, List.of()),
            stock.openBranch(reserver.getContext()).acquireAsync(exclusiveRow, List.of())));
        System.out.println("cycle " + trial + ": " + result + " after " + (System.currentTimeMillis() - startMs) + " ms");
        undetectedCount += result.equals("DEADLOCK_VICTIM") ? 0 : 1;
      }
      return undetectedCount == 0;
    });
  }
}
