package dev.quorate.examples.checkout.stock;

import org.apache.ibatis.annotations.Mapper;
import org.apache.ibatis.annotations.Select;
import org.apache.ibatis.annotations.Update;

@Mapper
interface StockMapper {
  /** Returns whether {@code quantity} was in stock. */
  @Update(
      """
      UPDATE stock SET quantity = quantity - #{quantity}, sold = sold + #{quantity}
      WHERE sku = #{sku} AND quantity >= #{quantity}
      """)
  boolean debitStock(String sku, int quantity);

  @Select("SELECT quantity FROM stock WHERE sku = #{sku}")
  Integer getQuantity(String sku);
}
