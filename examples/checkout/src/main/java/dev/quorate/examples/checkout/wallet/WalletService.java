package dev.quorate.examples.checkout.wallet;

import dev.quorate.examples.checkout.ConflictResponses;
import dev.quorate.spring.GlobalTransactional;
import dev.quorate.spring.GlobalTransactional.Propagation;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Import;
import org.springframework.http.HttpStatus;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.server.ResponseStatusException;

/** A participant that uses {@link JdbcTemplate}. */
@SpringBootApplication
@RestController
@Import(ConflictResponses.class)
public class WalletService {
  record Payment(long customerId, long orderId, long amount) {}

  private final JdbcTemplate database;

  WalletService(JdbcTemplate database) {
    this.database = database;
  }

  @PostMapping("/payments")
  @GlobalTransactional(propagation = Propagation.MANDATORY)
  @Transactional
  public void chargeWallet(@RequestBody Payment payment) {
    long balance =
        database.queryForObject(
            "SELECT balance FROM wallet WHERE customer_id = ? FOR UPDATE",
            Long.class,
            payment.customerId());
    if (payment.amount() < 1 || payment.amount() > balance) {
      throw new ResponseStatusException(HttpStatus.PAYMENT_REQUIRED, "Declined: " + payment);
    }
    database.update(
        "UPDATE wallet SET balance = ? WHERE customer_id = ?",
        balance - payment.amount(),
        payment.customerId());
    database.update(
        "INSERT INTO ledger (customer_id, order_id, amount) VALUES (?, ?, ?)",
        payment.customerId(),
        payment.orderId(),
        payment.amount());
  }

  @GetMapping("/wallets/{customerId}")
  Long getBalance(@PathVariable long customerId) {
    return database.queryForObject(
        "SELECT balance FROM wallet WHERE customer_id = ?", Long.class, customerId);
  }
}
