package dev.quorate.examples.checkout.stock;

import dev.quorate.spring.GlobalTransactional;
import dev.quorate.spring.GlobalTransactional.Propagation;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.dao.DataIntegrityViolationException;
import org.springframework.http.HttpStatus;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.ResponseStatus;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.server.ResponseStatusException;

/** A participant whose quantities are reservable, so that buyers of a product do not queue. */
@SpringBootApplication
@RestController
public class StockService {
  private final JdbcTemplate database;

  StockService(JdbcTemplate database) {
    this.database = database;
  }

  @PostMapping("/stock/{product}/debits")
  @GlobalTransactional(propagation = Propagation.MANDATORY)
  public void debitStock(@PathVariable String product, @RequestParam int quantity) {
    String sql = "UPDATE stock SET quantity = quantity - ? WHERE product = ?";
    if (quantity < 1 || database.update(sql, quantity, product) == 0) {
      throw new ResponseStatusException(HttpStatus.BAD_REQUEST, "Invalid product or quantity");
    }
  }

  @GetMapping("/stock/{product}")
  Integer getQuantity(@PathVariable String product) {
    return database.queryForObject(
        "SELECT quantity FROM stock WHERE product = ?", Integer.class, product);
  }

  @ExceptionHandler(DataIntegrityViolationException.class)
  @ResponseStatus(HttpStatus.CONFLICT)
  String describeLowerBoundViolation() {
    return "Out of stock";
  }
}
