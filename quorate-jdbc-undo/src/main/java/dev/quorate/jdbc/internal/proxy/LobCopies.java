package dev.quorate.jdbc.internal.proxy;

import java.io.IOException;
import java.io.StringWriter;
import java.sql.Blob;
import java.sql.Clob;
import java.sql.NClob;
import java.sql.SQLException;
import javax.sql.rowset.serial.SerialBlob;
import javax.sql.rowset.serial.SerialClob;
import org.jspecify.annotations.Nullable;

/** Buffers large objects, whose stream may be readable only once. */
final class LobCopies {
  /** Some drivers send the declared length, and others the whole stream. */
  private static final class BlobCopy extends SerialBlob {
    private static final long serialVersionUID = 1;
    private final long declaredLength;

    BlobCopy(long declaredLength, byte[] content) throws SQLException {
      super(content);
      this.declaredLength = declaredLength;
    }

    @Override
    public long length() {
      return declaredLength;
    }
  }

  private static final class ClobCopy extends SerialClob implements NClob {
    private static final long serialVersionUID = 1;

    ClobCopy(String content) throws SQLException {
      super(content.toCharArray());
    }
  }

  private LobCopies() {}

  /** MariaDB's Clob is also a Blob, so the setter's {@code parameterType} decides. */
  static @Nullable Object copyIfLob(@Nullable Object value, Class<?> parameterType)
      throws SQLException {
    try {
      if (value instanceof Blob blob && (parameterType == Blob.class || !(value instanceof Clob))) {
        return new BlobCopy(blob.length(), blob.getBinaryStream().readAllBytes());
      } else if (value instanceof Clob clob) {
        StringWriter text = new StringWriter();
        clob.getCharacterStream().transferTo(text);
        return new ClobCopy(text.toString());
      }
      return value;
    } catch (IOException failure) {
      throw new SQLException("Reading the stream of a large object parameter failed", failure);
    }
  }
}
