package dev.quorate.examples.checkout.order;

import jakarta.persistence.EntityManager;
import jakarta.persistence.PersistenceContext;
import java.util.List;
import org.springframework.dao.DataRetrievalFailureException;
import org.springframework.stereotype.Repository;
import org.springframework.transaction.annotation.Transactional;

/** Each method is a local transaction, so no connection is held while other services work. */
@Repository
@Transactional
class OrderRepository {
  @PersistenceContext private EntityManager entityManager;

  long createOrder(Cart cart) {
    PurchaseOrder order = new PurchaseOrder(cart);
    entityManager.persist(order);
    return order.getId();
  }

  void markPaid(long orderId) {
    PurchaseOrder order = entityManager.find(PurchaseOrder.class, orderId);
    if (order == null) {
      throw new DataRetrievalFailureException(
          "Order " + orderId + " was undone, because its checkout has timed out or failed");
    }
    order.markPaid();
  }

  @Transactional(readOnly = true)
  List<PurchaseOrder.Summary> listOrders() {
    return entityManager
        .createQuery("FROM PurchaseOrder", PurchaseOrder.class)
        .getResultList()
        .stream()
        .map(PurchaseOrder::createSummary)
        .toList();
  }
}
