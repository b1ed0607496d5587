package dev.quorate.examples.checkout.order;

import jakarta.persistence.CascadeType;
import jakarta.persistence.Entity;
import jakarta.persistence.EnumType;
import jakarta.persistence.Enumerated;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.OneToMany;
import jakarta.persistence.Version;
import java.util.ArrayList;
import java.util.List;

@Entity
class PurchaseOrder {
  enum Status {
    CREATED,
    PAID
  }

  record Summary(long id, Status status) {}

  @Id
  @GeneratedValue(strategy = GenerationType.IDENTITY)
  private Long id;

  private long customerId;
  private long total;

  @Enumerated(EnumType.STRING)
  private Status status = Status.CREATED;

  @Version private long version;

  @OneToMany(mappedBy = "order", cascade = CascadeType.PERSIST)
  private List<OrderLine> lines = new ArrayList<>();

  protected PurchaseOrder() {}

  PurchaseOrder(Cart cart) {
    customerId = cart.customerId();
    total = cart.computeTotal();
    cart.items().forEach(item -> lines.add(new OrderLine(this, item)));
  }

  long getId() {
    return id;
  }

  Summary createSummary() {
    return new Summary(id, status);
  }

  void markPaid() {
    status = Status.PAID;
  }
}
