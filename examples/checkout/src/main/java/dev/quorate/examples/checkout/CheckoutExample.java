package dev.quorate.examples.checkout;

import dev.quorate.examples.checkout.order.OrderService;
import dev.quorate.examples.checkout.stock.StockService;
import dev.quorate.examples.checkout.wallet.WalletService;
import java.util.Map;
import org.springframework.boot.builder.SpringApplicationBuilder;

/** Starts the service that the first argument names. One jar keeps the example short. */
public final class CheckoutExample {
  private static final Map<String, Class<?>> SERVICES =
      Map.of(
          "order", OrderService.class, "stock", StockService.class, "wallet", WalletService.class);

  private CheckoutExample() {}

  public static void main(String[] arguments) {
    if (arguments.length == 0 || !SERVICES.containsKey(arguments[0])) {
      System.err.println("Usage: java -jar checkout.jar order|stock|wallet [--property=value]...");
      System.exit(2);
    }
    new SpringApplicationBuilder(SERVICES.get(arguments[0])).profiles(arguments[0]).run(arguments);
  }
}
