package dev.quorate.jdbc.internal.proxy;

import java.sql.Array;
import java.sql.Blob;
import java.sql.Clob;
import java.sql.SQLException;
import java.sql.SQLXML;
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

  private ResultCopies() {}

  /** Returns the content of {@code value} for {@code deepEquals}, or itself if that is unknown. */
  static @Nullable Object copyContent(@Nullable Object value) {
    try {
      if (value instanceof Array array) {
        String text = array.toString();
        return text != null && text.endsWith("}") ? text : value; // An array literal of pgJDBC.
      } else if (value instanceof Blob blob && isBuffered(blob)) {
        return blob.length() == 0 ? new byte[0] : blob.getBytes(1, (int) blob.length());
      } else if (value instanceof Clob clob && isBuffered(clob)) {
        return clob.length() == 0 ? "" : clob.getSubString(1, (int) clob.length());
      }
      return value instanceof SQLXML ? value : ParameterCopies.copyValue(value);
    } catch (SQLException | RuntimeException unreadable) {
      return value;
    }
  }

  private static boolean isBuffered(Object lob) {
    return BUFFERED_LOB_CLASSES.contains(lob.getClass().getName());
  }
}
