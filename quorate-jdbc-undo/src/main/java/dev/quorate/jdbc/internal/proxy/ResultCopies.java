package dev.quorate.jdbc.internal.proxy;

import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.Array;
import java.sql.Blob;
import java.sql.Clob;
import java.sql.SQLException;
import java.sql.SQLXML;
import java.util.HexFormat;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Copies the values of a result, which the application may change before a replay compares them.
 */
final class ResultCopies {
  /** The large objects whose content is in memory. */
  private static final Set<String> BUFFERED_LOB_CLASSES =
      Set.of(
          "com.mysql.cj.jdbc.Blob",
          "com.mysql.cj.jdbc.Clob",
          "com.mysql.cj.jdbc.NClob",
          "org.mariadb.jdbc.MariaDbBlob",
          "org.mariadb.jdbc.MariaDbClob");

  private static final int MAX_COPIED_BYTE_COUNT = 1_024;

  /** Replaces a larger value, whose copy would double the application's memory. */
  private record ContentDigest(String sha256) {}

  private ResultCopies() {}

  /** Returns the content of {@code value} for {@code deepEquals}, or itself if that is unknown. */
  static @Nullable Object copyContent(@Nullable Object value) {
    try {
      if (value instanceof Array array) {
        String text = array.toString();
        return text != null && text.endsWith("}") ? text : value; // An array literal of pgJDBC.
      } else if (value instanceof Blob blob && isBuffered(blob)) {
        // MariaDB's Clob is also a Blob, whose length() counts characters.
        return copyContent(blob.getBinaryStream().readAllBytes());
      } else if (value instanceof byte[] bytes && bytes.length > MAX_COPIED_BYTE_COUNT) {
        return new ContentDigest(
            HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes)));
      } else if (value instanceof Clob clob && isBuffered(clob)) {
        return clob.length() == 0 ? "" : clob.getSubString(1, (int) clob.length());
      }
      return value instanceof SQLXML ? value : ParameterCopies.copyValue(value);
    } catch (SQLException | IOException | NoSuchAlgorithmException | RuntimeException unreadable) {
      return value;
    }
  }

  private static boolean isBuffered(Object lob) {
    return BUFFERED_LOB_CLASSES.contains(lob.getClass().getName());
  }
}
