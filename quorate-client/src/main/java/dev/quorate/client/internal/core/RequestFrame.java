package dev.quorate.client.internal.core;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import dev.quorate.protocol.wire.RequestBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The encoding of a {@link RequestBatch} that is being filled. A request is encoded when it is
 * added, because its objects have left the processor's cache by the time that the frame is sent.
 */
final class RequestFrame {
  private static final int INITIAL_CAPACITY_BYTES = 512;
  private static final int MAX_RETAINED_CAPACITY_BYTES = 16 << 10;

  private byte[] bytes = new byte[INITIAL_CAPACITY_BYTES];
  private int sizeBytes;
  private int requestCount;

  /** Appends {@code request} to the list that has {@code fieldNumber} in {@link RequestBatch}. */
  void addRequest(int fieldNumber, MessageLite request) {
    int fieldBytes = CodedOutputStream.computeMessageSize(fieldNumber, request);
    ensureCapacity(fieldBytes);
    try {
      CodedOutputStream.newInstance(bytes, sizeBytes, fieldBytes)
          .writeMessage(fieldNumber, request);
    } catch (IOException e) {
      throw new UncheckedIOException("A request exceeds its computed size " + fieldBytes, e);
    }
    sizeBytes += fieldBytes;
    requestCount++;
  }

  /** Appends fields that are no requests, and so cause no frame to be sent. */
  void addFields(RequestBatch.Builder fields) {
    byte[] encoded = fields.build().toByteArray();
    ensureCapacity(encoded.length);
    System.arraycopy(encoded, 0, bytes, sizeBytes, encoded.length);
    sizeBytes += encoded.length;
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  int getRequestCount() {
    return requestCount;
  }

  /**
   * Returns the encoding, which is valid until the next request is added, and empties the frame.
   */
  ByteBuffer takeContent(int queueDelayMs) {
    if (queueDelayMs > 0) {
      addFields(RequestBatch.newBuilder().setQueueDelayMs(queueDelayMs));
    }
    ByteBuffer content = ByteBuffer.wrap(bytes, 0, sizeBytes);
    clear();
    return content;
  }

  void clear() {
    sizeBytes = 0;
    requestCount = 0;
    if (bytes.length > MAX_RETAINED_CAPACITY_BYTES) {
      bytes = new byte[INITIAL_CAPACITY_BYTES];
    }
  }

  private void ensureCapacity(int fieldBytes) {
    if (sizeBytes + fieldBytes > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, sizeBytes + fieldBytes));
    }
  }
}
