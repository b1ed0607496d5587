package dev.quorate.jdbc.internal.product;

/** A name as a statement spells it, with its quotes and escapes removed. */
public record Identifier(String text, boolean isQuoted) {
  @Override
  public String toString() {
    return text;
  }
}
