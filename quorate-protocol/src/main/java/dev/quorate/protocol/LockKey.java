package dev.quorate.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.StringJoiner;

/**
 * A lockable row or unique value: a namespace, such as a table, and a tuple of typed components.
 *
 * <p>Two keys conflict if their encodings are equal, so the caller normalizes each component to the
 * database's own equality. Every component is tagged and delimited, so distinct tuples never share
 * an encoding. Running services compare keys with each other, so the encoding never changes.
 */
public record LockKey(ByteString encoded) {
  private static final int TEXT = 1;
  private static final int INTEGER = 2;
  private static final int BYTES = 3;

  /** Starts a key in {@code namespace}, which is unique within the resource. */
  public static Builder inNamespace(String namespace) {
    return new Builder().addText(namespace);
  }

  /** Returns a form for operators, such as {@code stock/42}. It accepts any encoding. */
  @Override
  public String toString() {
    StringJoiner components = new StringJoiner("/");
    CodedInputStream input = encoded.newCodedInput();
    try {
      while (!input.isAtEnd()) {
        components.add(
            switch (input.readRawByte()) {
              case TEXT -> input.readString();
              case INTEGER -> Long.toString(input.readSInt64());
              default -> HexFormat.of().formatHex(input.readByteArray());
            });
      }
    } catch (IOException shortened) {
      components.add("...");
    }
    return components.toString();
  }

  /** Appends components in key order. */
  public static final class Builder {
    private static final int MAX_HEADER_BYTES = 11;

    private byte[] buffer = new byte[48];
    private int size;

    private Builder() {}

    public Builder addText(String value) {
      return addDelimited(TEXT, value.getBytes(UTF_8));
    }

    public Builder addBytes(byte[] value) {
      return addDelimited(BYTES, value);
    }

    public Builder addInteger(long value) {
      addHeader(INTEGER, value << 1 ^ value >> 63, 0);
      return this;
    }

    public LockKey build() {
      byte[] key = Arrays.copyOf(buffer, size);
      if (size >= Limits.MAX_KEY_BYTES) {
        byte[] digest = Digests.computeSha256(key);
        key = Arrays.copyOf(key, Limits.MAX_KEY_BYTES);
        System.arraycopy(digest, 0, key, key.length - Digests.SHA_256_BYTES, digest.length);
      }
      return new LockKey(UnsafeByteOperations.unsafeWrap(key));
    }

    private Builder addDelimited(int tag, byte[] value) {
      addHeader(tag, value.length, value.length);
      System.arraycopy(value, 0, buffer, size, value.length);
      size += value.length;
      return this;
    }

    /** Writes {@code tag} and {@code varint}, and reserves {@code payloadBytes} after them. */
    private void addHeader(int tag, long varint, int payloadBytes) {
      int requiredBytes = size + MAX_HEADER_BYTES + payloadBytes;
      if (requiredBytes > buffer.length) {
        buffer = Arrays.copyOf(buffer, 2 * requiredBytes);
      }
      buffer[size++] = (byte) tag;
      long remaining = varint;
      for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
        buffer[size++] = (byte) (remaining | 0x80);
      }
      buffer[size++] = (byte) remaining;
    }
  }
}
