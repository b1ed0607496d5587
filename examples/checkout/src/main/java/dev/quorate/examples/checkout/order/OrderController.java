package dev.quorate.examples.checkout.order;

import dev.quorate.client.OutcomeUnknownException;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.client.tcc.TccParticipant;
import dev.quorate.spring.GlobalTransactional;
import java.util.List;
import java.util.UUID;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.http.HttpStatus;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.ResponseStatus;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;
import org.springframework.web.client.RestClientException;

@RestController
class OrderController {
  private static final int UNIT_PRICE = 30;

  private final JdbcTemplate database;
  private final RestClient http;
  private final TccParticipant participant;
  private final ShippingLabel shippingLabel;

  @Value("${checkout.stock-url}")
  private String stockUrl;

  @Value("${checkout.wallet-url}")
  private String walletUrl;

  OrderController(
      JdbcTemplate database,
      RestClient http,
      TccParticipant participant,
      ShippingLabel shippingLabel) {
    this.database = database;
    this.http = http;
    this.participant = participant;
    this.shippingLabel = shippingLabel;
  }

  /** Writes three databases and prints a label, or does none of that. */
  @PostMapping("/orders")
  @GlobalTransactional
  public String placeOrder(
      @RequestParam String customer, @RequestParam String product, @RequestParam int quantity) {
    String orderId = UUID.randomUUID().toString();
    database.update(
        "INSERT INTO purchase (id, customer, product, quantity) VALUES (?, ?, ?, ?)",
        orderId,
        customer,
        product,
        quantity);
    participant.confirmAfterCommit(shippingLabel, new ShippingLabel.Parcel(orderId, customer));
    sendPost(stockUrl + "/stock/{product}/debits?quantity={quantity}", product, quantity);
    sendPost(
        walletUrl + "/wallets/{customer}/debits?amount={amount}",
        customer,
        (long) quantity * UNIT_PRICE);
    return orderId;
  }

  @GetMapping("/orders")
  List<String> listOrderIds() {
    return database.queryForList("SELECT id FROM purchase", String.class);
  }

  @ExceptionHandler({RestClientException.class, TransactionRolledBackException.class})
  @ResponseStatus(HttpStatus.CONFLICT)
  String describeRollback(Exception failure) {
    return "Rolled back: " + failure.getMessage();
  }

  /** The order may exist, so the customer must not simply repeat it. */
  @ExceptionHandler
  @ResponseStatus(HttpStatus.GATEWAY_TIMEOUT)
  String describeUnknownOutcome(OutcomeUnknownException failure) {
    return failure.getMessage();
  }

  private void sendPost(String urlTemplate, Object... variables) {
    http.post().uri(urlTemplate, variables).retrieve().toBodilessEntity();
  }
}
