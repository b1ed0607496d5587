package dev.quorate.testkit.frameworks;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.sql.DataSource;
import org.apache.ibatis.annotations.Delete;
import org.apache.ibatis.annotations.Insert;
import org.apache.ibatis.annotations.Options;
import org.apache.ibatis.annotations.Param;
import org.apache.ibatis.annotations.Update;
import org.apache.ibatis.mapping.Environment;
import org.apache.ibatis.session.Configuration;
import org.apache.ibatis.session.ExecutorType;
import org.apache.ibatis.session.SqlSession;
import org.apache.ibatis.session.SqlSessionFactoryBuilder;
import org.apache.ibatis.transaction.jdbc.JdbcTransactionFactory;

/** A checkout with MyBatis, through each of its three executors. */
record MybatisCheckout(Databases databases) implements Checkout {
  interface Mapper {
    @Insert(
        "INSERT INTO purchase (customer_id, placed_at) VALUES (#{customerId}, CURRENT_TIMESTAMP)")
    @Options(useGeneratedKeys = true, keyProperty = "id", keyColumn = "id")
    void insertPurchase(Map<String, Object> purchase);

    @Insert(
        """
        <script>INSERT INTO purchase_line (purchase_id, sku) VALUES
        <foreach collection="skus" item="sku" separator=",">(#{orderId}, #{sku})</foreach></script>
        """)
    void insertLines(@Param("orderId") long orderId, @Param("skus") List<String> skus);

    @Update("UPDATE stock SET quantity = quantity - 1, version = version + 1 WHERE sku = #{sku}")
    void takeUnit(String sku);

    @Update("UPDATE wallet SET balance = balance - #{amount} WHERE id = #{id}")
    void debitWallet(@Param("id") long id, @Param("amount") BigDecimal amount);

    @Delete("DELETE FROM coupon WHERE customer_id = #{customerId}")
    void deleteCoupons(long customerId);
  }

  @Override
  public long placeOrder(long customerId, List<String> skus) {
    try (SqlSession session = openSession(databases.order(), ExecutorType.SIMPLE)) {
      Map<String, Object> purchase = new HashMap<>(Map.of("customerId", customerId));
      session.getMapper(Mapper.class).insertPurchase(purchase);
      long orderId = ((Number) purchase.get("id")).longValue();
      session.getMapper(Mapper.class).insertLines(orderId, skus);
      session.commit();
      return orderId;
    }
  }

  @Override
  public void takeStock(List<String> skus) {
    try (SqlSession session = openSession(databases.stock(), ExecutorType.BATCH)) {
      skus.forEach(session.getMapper(Mapper.class)::takeUnit);
      session.commit();
    }
  }

  @Override
  public void chargeCustomer(long customerId, BigDecimal amount) {
    try (SqlSession session = openSession(databases.wallet(), ExecutorType.REUSE)) {
      session.getMapper(Mapper.class).debitWallet(customerId, amount);
      session.getMapper(Mapper.class).deleteCoupons(customerId);
      session.commit();
    }
  }

  private static SqlSession openSession(DataSource dataSource, ExecutorType executorType) {
    Configuration configuration =
        new Configuration(new Environment("test", new JdbcTransactionFactory(), dataSource));
    configuration.addMapper(Mapper.class);
    return new SqlSessionFactoryBuilder().build(configuration).openSession(executorType);
  }
}
