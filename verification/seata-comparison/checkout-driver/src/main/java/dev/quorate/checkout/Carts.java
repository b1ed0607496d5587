package dev.quorate.checkout;

import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Draws request bodies, with the key skew of {@code workloads/checkout.toml}. */
record Carts(Scenario scenario, RandomGenerator random) {
  private static final int ITEM_COUNT = 3;
  private static final int MAX_QUANTITY = 3;
  private static final double PRODUCT_EXPONENT = 0.5;
  private static final double CUSTOMER_EXPONENT = 0.3;

  /** Returns a cart in JSON. The wallet declines it with the probability {@code declinedShare}. */
  String drawCart(double declinedShare) {
    IntStream products =
        scenario == Scenario.FLASH_SALE
            ? IntStream.of(0)
            : IntStream.generate(() -> drawKey(PRODUCT_EXPONENT)).distinct().limit(ITEM_COUNT);
    int customerId =
        random.nextDouble() < declinedShare
            ? Databases.DECLINED_CUSTOMER_ID
            : drawKey(CUSTOMER_EXPONENT);
    return products
        .mapToObj(
            product ->
                "{\"sku\":\"sku-"
                    + product
                    + "\",\"quantity\":"
                    + random.nextInt(1, MAX_QUANTITY + 1)
                    + "}")
        .collect(Collectors.joining(",", "{\"customerId\":" + customerId + ",\"items\":[", "]}"));
  }

  /** Returns the product of a page view. Popular products are viewed most. */
  String drawViewedSku() {
    return "sku-" + drawKey(PRODUCT_EXPONENT);
  }

  /** Inverts the distribution whose density is proportional to {@code key ^ -exponent}. */
  private int drawKey(double exponent) {
    return (int) (Databases.KEY_COUNT * Math.pow(random.nextDouble(), 1 / (1 - exponent)));
  }
}
