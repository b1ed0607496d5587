package dev.quorate.examples.checkout.order;

import dev.quorate.spring.GlobalTransactional;
import java.util.List;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;

@RestController
class OrderController {
  private record Payment(long customerId, long orderId, long amount) {}

  private record Shipment(long customerId, long orderId) {}

  private final OrderRepository orders;
  private final RestClient http;

  @Value("${checkout.stock-url}")
  private String stockUrl;

  @Value("${checkout.wallet-url}")
  private String walletUrl;

  @Value("${checkout.shipping-url:}")
  private String shippingUrl;

  OrderController(OrderRepository orders, RestClient http) {
    this.orders = orders;
    this.http = http;
  }

  /** Applies four local transactions in three databases, or none of them. */
  @PostMapping("/orders")
  @GlobalTransactional
  public long placeOrder(@RequestBody Cart cart) {
    long orderId = orders.createOrder(cart);
    sendPost(stockUrl + "/debits", cart.items());
    if (!shippingUrl.isEmpty()) {
      sendPost(shippingUrl + "/shipments", new Shipment(cart.customerId(), orderId));
    }
    sendPost(walletUrl + "/payments", new Payment(cart.customerId(), orderId, cart.computeTotal()));
    orders.markPaid(orderId);
    return orderId;
  }

  @GetMapping("/orders")
  List<PurchaseOrder.Summary> listOrders() {
    return orders.listOrders();
  }

  private void sendPost(String url, Object body) {
    http.post().uri(url).body(body).retrieve().toBodilessEntity();
  }
}
