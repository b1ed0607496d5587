package dev.quorate.jdbc.internal.product;

/**
 * The catalog spelling of a table. It is part of lock keys and undo records, so every way of naming
 * one table must resolve to an equal value.
 */
public record TableName(String schema, String name) {
  @Override
  public String toString() {
    return schema + "." + name;
  }
}
