package dev.quorate.examples.checkout.stock;

import dev.quorate.examples.checkout.ConflictResponses;
import dev.quorate.spring.GlobalTransactional;
import dev.quorate.spring.GlobalTransactional.Propagation;
import java.util.Comparator;
import java.util.List;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Import;
import org.springframework.http.HttpStatus;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.server.ResponseStatusException;

/** A participant that uses MyBatis. */
@SpringBootApplication
@RestController
@Import(ConflictResponses.class)
public class StockService {
  record Debit(String sku, int quantity) {}

  private final StockMapper stock;

  StockService(StockMapper stock) {
    this.stock = stock;
  }

  @PostMapping("/debits")
  @GlobalTransactional(propagation = Propagation.MANDATORY)
  @Transactional
  public void debitStock(@RequestBody List<Debit> debits) {
    debits.sort(Comparator.comparing(Debit::sku)); // One lock order prevents deadlocks.
    for (Debit debit : debits) {
      if (debit.quantity() < 1 || !stock.debitStock(debit.sku(), debit.quantity())) {
        throw new ResponseStatusException(HttpStatus.CONFLICT, "Out of stock: " + debit);
      }
    }
  }

  @GetMapping("/stock/{sku}")
  Integer getQuantity(@PathVariable String sku) {
    return stock.getQuantity(sku);
  }
}
