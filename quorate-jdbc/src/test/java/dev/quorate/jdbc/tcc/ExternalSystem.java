package dev.quorate.jdbc.tcc;

import dev.quorate.client.tcc.ConfirmOnlyAction;
import dev.quorate.client.tcc.TccAction;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** A payment provider and a carrier that only record their calls. They filter nothing. */
final class ExternalSystem {
  enum Operation {
    TRY,
    CONFIRM,
    CANCEL,
    SHIP
  }

  record Order(long transactionId, String note) {}

  record Authorization(String code) {}

  record Call(Operation operation, String idempotencyKey, Order order, Authorization result) {}

  private final Map<Long, List<Call>> callsByTransactionId = new ConcurrentHashMap<>();

  List<Call> getCalls(long transactionId) {
    return callsByTransactionId.computeIfAbsent(transactionId, id -> new CopyOnWriteArrayList<>());
  }

  List<Operation> getOperations(long transactionId) {
    return getCalls(transactionId).stream().map(Call::operation).toList();
  }

  /** One instance's connection. Its hooks run before and after a call arrives, and may throw. */
  final class Gateway {
    volatile Consumer<Operation> beforeCall = operation -> {};
    volatile Consumer<Operation> afterCall = operation -> {};

    final TccAction<Order, Authorization> payment =
        new TccAction<>() {
          @Override
          public String getName() {
            return "payment";
          }

          @Override
          public Authorization executeTry(String idempotencyKey, Order order) {
            sendCall(new Call(Operation.TRY, idempotencyKey, order, null));
            return new Authorization("code-" + idempotencyKey);
          }

          @Override
          public void confirm(String idempotencyKey, Order order, Authorization result) {
            sendCall(new Call(Operation.CONFIRM, idempotencyKey, order, result));
          }

          @Override
          public void cancel(String idempotencyKey, Order order, Authorization result) {
            sendCall(new Call(Operation.CANCEL, idempotencyKey, order, result));
          }
        };

    final ConfirmOnlyAction<Order> shipment =
        new ConfirmOnlyAction<>() {
          @Override
          public String getName() {
            return "shipment";
          }

          @Override
          public void confirm(String idempotencyKey, Order order) {
            sendCall(new Call(Operation.SHIP, idempotencyKey, order, null));
          }
        };

    private void sendCall(Call call) {
      beforeCall.accept(call.operation());
      getCalls(call.order().transactionId()).add(call);
      afterCall.accept(call.operation());
    }
  }
}
