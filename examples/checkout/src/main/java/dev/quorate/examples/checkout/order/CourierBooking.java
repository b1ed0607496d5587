package dev.quorate.examples.checkout.order;

import dev.quorate.client.tcc.CompensatedAction;
import dev.quorate.client.tcc.PermanentFailureException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.context.annotation.Profile;
import org.springframework.stereotype.Component;

/** Stands for a provider that can book and cancel, but not reserve. It only logs its calls. */
@Component
@Profile("marketplace")
class CourierBooking implements CompensatedAction<Long, String> {
  private static final Logger LOGGER = LoggerFactory.getLogger(CourierBooking.class);

  @Override
  public String getName() {
    return "courier";
  }

  @Override
  public String executeTry(String idempotencyKey, Long customerId) {
    LOGGER.info("Booked courier {} for customer {}", idempotencyKey, customerId);
    return "booking-" + idempotencyKey;
  }

  /** Customer 13 shows a failure that needs an operator. */
  @Override
  public void cancel(String idempotencyKey, Long customerId, String booking) {
    if (customerId == 13) {
      throw new PermanentFailureException("The courier has left");
    }
    LOGGER.info("Cancelled courier {}", idempotencyKey);
  }
}
