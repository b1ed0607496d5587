import dev.quorate.client.*;
import dev.quorate.protocol.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/** Closing an unrelated resource of the same group replaces the client's connection. The control leaves it open. */
public class RepeatedAcquireIsRefused {
  public static void main(String[] arguments) {
    Harness.runMain(arguments, (harness, isControl) -> {
      harness.startCluster(3, 3, Harness.STABLE_LEADERS);
      int homeLeaderId = harness.findLeaderNodeId(0);
      int groupId = harness.findLeaderNodeId(1) != homeLeaderId ? 1 : 2;
      if (harness.findLeaderNodeId(groupId) == homeLeaderId) throw new IllegalStateException("node " + homeLeaderId + " leads all groups");
      QuorateClient initiator = harness.connectClient("initiator"), participant = harness.connectClient("participant");
      Fixtures.openResource(initiator, "home", 0, 3);
      Resource stock = Fixtures.openResource(participant, "stock", groupId, 3);

      // Case 1: 20 admitted waiters, with 4 of their 10 s of lock wait elapsed.
      Resource unrelated = Fixtures.openResource(participant, "coupons", groupId, 3);
      GlobalTransaction holder = Fixtures.beginTransaction(initiator, 60);
      Branch holderBranch = stock.openBranch(holder.getContext());
      holderBranch.acquire(Fixtures.createKeys(0, 1), List.of());
      holderBranch.vote(BranchVote.PREPARED);
      List<CompletableFuture<Void>> waiters = new ArrayList<>();
      for (int index = 0; index < 20; index++) {
        GlobalTransaction transaction = Fixtures.beginTransaction(initiator, 60);
        Branch branch = stock.openBranch(transaction.getContext());
        waiters.add(branch.acquireAsync(Fixtures.createKeys(0, 1), List.of()).thenCompose(_ -> {
          branch.vote(BranchVote.PREPARED);
          return transaction.commitAsync();
        }));
      }
      Thread.sleep(4000);
      if (waiters.stream().anyMatch(CompletableFuture::isDone)) throw new IllegalStateException("a waiter was not admitted");
      if (!isControl) unrelated.close();
      Thread.sleep(500);
      holder.commit();
      Map<String, Integer> counts = new TreeMap<>();
      for (var waiter : waiters) counts.merge(Fixtures.getResultCode(waiter), 1, Integer::sum);
      System.out.println("admitted waiters: " + counts);

      // Case 2: the home leader's pause delays the reply to a granted request of 100,000 keys.
      unrelated = Fixtures.openResource(participant, "shipping", groupId, 3);
      List<LockKey> keys = Fixtures.createKeys(1, 100_000);
      GlobalTransaction bulk = Fixtures.beginTransaction(initiator, 60);
      if (TransactionIds.getGroupId(bulk.getId()) != 0) throw new IllegalStateException("expected home group 0 for " + bulk);
      harness.signalNode(homeLeaderId, "STOP");
      var request = stock.openBranch(bulk.getContext()).acquireAsync(keys, List.of());
      Harness.waitUntil("the grant", 10, () -> !stock.areUnlocked(keys.subList(0, 1)));
      if (!isControl) unrelated.close();
      Thread.sleep(100);
      harness.signalNode(homeLeaderId, "CONT");
      String bulkResult = Fixtures.getResultCode(request);
      System.out.println("uncontended request of 100,000 keys: " + bulkResult);
      return counts.equals(Map.of("OK", 20)) && bulkResult.equals("OK");
    });
  }
}
