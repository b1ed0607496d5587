package dev.quorate.client.tcc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A request is stored only if a confirm would get the same values and types. */
class RegisteredActionTest {
  record Line(BigDecimal price, long quantity, Map<String, Object> attributes) {}

  record Order(List<Line> lines, Set<UUID> ids, Map<Long, TimeUnit> units) {}

  private static final class Shipment implements ConfirmOnlyAction<Order> {
    @Override
    public String getName() {
      return "shipment";
    }

    @Override
    public void confirm(String idempotencyKey, Order request) {}
  }

  private final RegisteredAction action = new RegisteredAction(new Shipment());

  @Test
  void untypedMemberIsAcceptedIfJsonKeepsItsType() {
    for (Object value : List.of("text", 5, 1.5, true, List.of("a"), Map.of("a", 1))) {
      assertThat(action.encodeRequest(createOrder(value))).contains("12345678901234567.10");
    }
  }

  @Test
  void untypedMemberIsRefusedIfJsonChangesItsType() {
    for (Object value :
        List.of(
            new BigDecimal("12345678901234567.10"),
            5L,
            TimeUnit.DAYS,
            new UUID(1, 2),
            createOrder("text"))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> action.encodeRequest(createOrder(value)))
          .withMessageContaining(value.getClass().getName() + " would become");
    }
  }

  private static Order createOrder(Object attribute) {
    return new Order(
        List.of(new Line(new BigDecimal("12345678901234567.10"), 2, Map.of("key", attribute))),
        Set.of(new UUID(1, 2), new UUID(3, 4)),
        Map.of(7L, TimeUnit.DAYS));
  }
}
