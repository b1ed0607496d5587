package dev.quorate.junit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.jdbc.outbox.OutboxEvent;
import org.junit.jupiter.api.Test;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.boot.test.context.SpringBootTest;

@SpringBootTest(
    classes = Shop.class,
    properties = {"quorate.enabled=false", "logging.level.root=off", "spring.main.banner-mode=off"})
class DisabledStarterTest {
  @Test
  void actionsAndEventsTakeEffectAtOnce(@Autowired Shop shop, @Autowired Shop.Orders orders) {
    orders.placeOrder("a");

    assertThat(shop.calls).containsExactly("confirm a");
    assertThat(shop.events).map(OutboxEvent::key).containsExactly("a");
  }
}
