package dev.quorate.examples.checkout.order;

import dev.quorate.client.tcc.ConfirmOnlyAction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.stereotype.Component;

/** A step that cannot be undone, so it runs only after the commit. */
@Component
class ShippingLabel implements ConfirmOnlyAction<ShippingLabel.Parcel> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShippingLabel.class);

  record Parcel(String orderId, String customer) {}

  @Override
  public String getName() {
    return "shipping-label";
  }

  /** A real carrier gets {@code idempotencyKey}, so that a repeated call prints no second label. */
  @Override
  public void confirm(String idempotencyKey, Parcel parcel) {
    LOGGER.info("Printed label {} for order {}", idempotencyKey, parcel.orderId());
  }
}
