package dev.quorate.examples.checkout.order;

import dev.quorate.client.DuplicateTransactionException;
import dev.quorate.client.tcc.TccParticipant;
import dev.quorate.spring.GlobalTransactional;
import org.springframework.context.annotation.Profile;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RequestHeader;
import org.springframework.web.bind.annotation.RestController;

/** A checkout that is safe to repeat, books a courier and publishes an event. */
@RestController
@Profile("marketplace")
class MarketplaceController {
  private final OrderController orders;
  private final Receipts receipts;
  private final TccParticipant participant;
  private final CourierBooking courier;

  MarketplaceController(
      OrderController orders,
      Receipts receipts,
      TccParticipant participant,
      CourierBooking courier) {
    this.orders = orders;
    this.receipts = receipts;
    this.participant = participant;
    this.courier = courier;
  }

  @PostMapping("/checkouts")
  @GlobalTransactional(key = "'checkout/' + #cart.customerId + '/' + #requestId")
  public long checkOut(@RequestHeader("Idempotency-Key") String requestId, @RequestBody Cart cart) {
    participant.executeTry(courier, cart.customerId());
    long orderId = orders.placeOrder(cart);
    receipts.saveReceipt("checkout/" + cart.customerId() + "/" + requestId, orderId);
    return orderId;
  }

  @ExceptionHandler
  long returnEarlierOrder(DuplicateTransactionException duplicate) {
    return receipts.findOrderId(duplicate.getKey());
  }
}
