import dev.quorate.client.tcc.TccAction;
import java.util.Set;

/**
 * A try-confirm-cancel action that only records its callbacks.
 *
 * @param pendingIds a concurrent set of the transactions with a try, but no confirm or cancel yet
 */
record PaymentAction(History history, Set<Long> pendingIds) implements TccAction<Long, String> {
  record Callback(String kind, long transactionId, long timeUs) {}

  @Override
  public String getName() {
    return "payment";
  }

  @Override
  public String executeTry(String idempotencyKey, Long transactionId) {
    history.appendEvent(new Callback("try", transactionId, History.getTimeUs()));
    pendingIds.add(transactionId);
    return idempotencyKey;
  }

  @Override
  public void confirm(String idempotencyKey, Long transactionId, String result) {
    history.appendEvent(new Callback("confirm", transactionId, History.getTimeUs()));
    pendingIds.remove(transactionId);
  }

  @Override
  public void cancel(String idempotencyKey, Long transactionId, String result) {
    history.appendEvent(new Callback("cancel", transactionId, History.getTimeUs()));
    pendingIds.remove(transactionId);
  }
}
