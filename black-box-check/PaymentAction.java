import dev.quorate.client.tcc.TccAction;

/** A try-confirm-cancel action that only records its callbacks. */
record PaymentAction(History history) implements TccAction<Long, String> {
  record Callback(String kind, long transactionId, long timeUs) {}

  @Override
  public String getName() {
    return "payment";
  }

  @Override
  public String executeTry(String idempotencyKey, Long transactionId) {
    history.appendEvent(new Callback("try", transactionId, History.getTimeUs()));
    return idempotencyKey;
  }

  @Override
  public void confirm(String idempotencyKey, Long transactionId, String result) {
    history.appendEvent(new Callback("confirm", transactionId, History.getTimeUs()));
  }

  @Override
  public void cancel(String idempotencyKey, Long transactionId, String result) {
    history.appendEvent(new Callback("cancel", transactionId, History.getTimeUs()));
  }
}
