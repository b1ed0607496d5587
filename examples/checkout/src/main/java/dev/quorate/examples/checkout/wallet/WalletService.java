package dev.quorate.examples.checkout.wallet;

import dev.quorate.spring.GlobalTransactional;
import dev.quorate.spring.GlobalTransactional.Propagation;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.http.HttpStatus;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.server.ResponseStatusException;

/** A participant with an ordinary local transaction. */
@SpringBootApplication
@RestController
public class WalletService {
  private final JdbcTemplate database;

  WalletService(JdbcTemplate database) {
    this.database = database;
  }

  @PostMapping("/wallets/{customer}/debits")
  @GlobalTransactional(propagation = Propagation.MANDATORY)
  @Transactional
  public void debitWallet(@PathVariable String customer, @RequestParam long amount) {
    String sql = "UPDATE wallet SET balance = balance - ? WHERE customer = ? AND balance >= ?";
    if (amount < 1 || database.update(sql, amount, customer, amount) == 0) {
      throw new ResponseStatusException(HttpStatus.PAYMENT_REQUIRED, "Insufficient balance");
    }
    database.update("INSERT INTO debit (customer, amount) VALUES (?, ?)", customer, amount);
  }

  @GetMapping("/wallets/{customer}")
  Long getBalance(@PathVariable String customer) {
    return database.queryForObject(
        "SELECT balance FROM wallet WHERE customer = ?", Long.class, customer);
  }
}
