package dev.quorate.examples.checkout.order;

import java.util.List;

/** The body of a checkout request. */
record Cart(long customerId, List<Item> items) {
  private static final long UNIT_PRICE = 10;

  record Item(String sku, int quantity) {}

  long computeTotal() {
    return UNIT_PRICE * items.stream().mapToLong(Item::quantity).sum();
  }
}
