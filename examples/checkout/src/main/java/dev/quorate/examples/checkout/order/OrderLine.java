package dev.quorate.examples.checkout.order;

import jakarta.persistence.Entity;
import jakarta.persistence.FetchType;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.ManyToOne;

@Entity
class OrderLine {
  @Id
  @GeneratedValue(strategy = GenerationType.IDENTITY)
  private Long id;

  @ManyToOne(fetch = FetchType.LAZY)
  private PurchaseOrder order;

  private String sku;
  private int quantity;

  protected OrderLine() {}

  OrderLine(PurchaseOrder order, Cart.Item item) {
    this.order = order;
    sku = item.sku();
    quantity = item.quantity();
  }
}
