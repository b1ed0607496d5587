package dev.quorate.jdbc.internal.dialect.support;

import dev.quorate.protocol.LockKey;

/** Lock keys of text that is compared byte by byte. */
public final class TextKeys {
  private TextKeys() {}

  /**
   * Appends {@code value} without its trailing spaces. Padded types and collations ignore them, and
   * a foreign key may join such a type to one that does not.
   */
  public static void addToLockKey(LockKey.Builder key, String value) {
    int length = value.length();
    while (length > 0 && value.charAt(length - 1) == ' ') {
      length--;
    }
    key.addText(value.substring(0, length));
  }
}
