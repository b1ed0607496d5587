package dev.quorate.testkit.frameworks;

import jakarta.persistence.CascadeType;
import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.EntityManagerFactory;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.JoinColumn;
import jakarta.persistence.LockModeType;
import jakarta.persistence.ManyToOne;
import jakarta.persistence.OneToMany;
import jakarta.persistence.PersistenceConfiguration;
import jakarta.persistence.Table;
import jakarta.persistence.Version;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import javax.sql.DataSource;

/** A checkout with JPA: cascaded inserts, optimistic and pessimistic locks, and a bulk delete. */
final class HibernateCheckout implements Checkout {
  @Entity(name = "Purchase")
  @Table(name = "purchase")
  static class Purchase {
    @Id
    @GeneratedValue(strategy = GenerationType.IDENTITY)
    Long id;

    @Column(name = "customer_id")
    long customerId;

    @Column(name = "placed_at")
    Instant placedAt = Instant.now();

    @OneToMany(mappedBy = "purchase", cascade = CascadeType.ALL)
    List<PurchaseLine> lines = new ArrayList<>();
  }

  @Entity(name = "PurchaseLine")
  @Table(name = "purchase_line")
  static class PurchaseLine {
    @Id
    @GeneratedValue(strategy = GenerationType.IDENTITY)
    Long id;

    @ManyToOne
    @JoinColumn(name = "purchase_id")
    Purchase purchase;

    String sku;
  }

  @Entity(name = "Stock")
  @Table(name = "stock")
  static class Stock {
    @Id String sku;
    int quantity;
    @Version int version;
  }

  @Entity(name = "Wallet")
  @Table(name = "wallet")
  static class Wallet {
    @Id long id;
    BigDecimal balance;
  }

  @Entity(name = "Coupon")
  @Table(name = "coupon")
  static class Coupon {
    @Id long id;

    @Column(name = "customer_id")
    long customerId;
  }

  private final EntityManagerFactory orderUnit;
  private final EntityManagerFactory stockUnit;
  private final EntityManagerFactory walletUnit;

  HibernateCheckout(Databases databases) {
    orderUnit = createUnit(databases.order(), Purchase.class, PurchaseLine.class);
    stockUnit = createUnit(databases.stock(), Stock.class);
    walletUnit = createUnit(databases.wallet(), Wallet.class, Coupon.class);
  }

  @Override
  public long placeOrder(long customerId, List<String> skus) {
    Purchase purchase = new Purchase();
    purchase.customerId = customerId;
    for (String sku : skus) {
      PurchaseLine line = new PurchaseLine();
      line.purchase = purchase;
      line.sku = sku;
      purchase.lines.add(line);
    }
    orderUnit.runInTransaction(entities -> entities.persist(purchase));
    return purchase.id;
  }

  @Override
  public void takeStock(List<String> skus) {
    stockUnit.runInTransaction(
        entities -> skus.forEach(sku -> entities.find(Stock.class, sku).quantity--));
  }

  @Override
  public void chargeCustomer(long customerId, BigDecimal amount) {
    walletUnit.runInTransaction(
        entities -> {
          Wallet wallet = entities.find(Wallet.class, customerId, LockModeType.PESSIMISTIC_WRITE);
          wallet.balance = wallet.balance.subtract(amount);
          entities
              .createQuery("delete from Coupon c where c.customerId = :customerId")
              .setParameter("customerId", customerId)
              .executeUpdate();
        });
  }

  @Override
  public void close() {
    List.of(orderUnit, stockUnit, walletUnit).forEach(EntityManagerFactory::close);
  }

  private static EntityManagerFactory createUnit(DataSource dataSource, Class<?>... entityClasses) {
    PersistenceConfiguration unit =
        new PersistenceConfiguration("checkout")
            .property("jakarta.persistence.nonJtaDataSource", dataSource)
            .property("hibernate.jdbc.batch_size", 50);
    List.of(entityClasses).forEach(unit::managedClass);
    return unit.createEntityManagerFactory();
  }
}
