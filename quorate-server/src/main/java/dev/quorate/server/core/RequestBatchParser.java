package dev.quorate.server.core;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import dev.quorate.protocol.wire.RequestBatch;
import java.io.IOException;

/**
 * Parses a client's frame with bounded memory. A field of two bytes becomes an object of about
 * fifty, so the frame limit alone would let one frame exhaust the heap of every leader in turn.
 */
final class RequestBatchParser {
  /** Requests, and the fields and keys in them. The client's largest frames have half as many. */
  private static final int MAX_FIELD_COUNT = 500_000;

  private static final int MIN_FIELD_BYTES = 2;
  private static final Parser<RequestBatch> DISCARDING_PARSER =
      DiscardUnknownFieldsParser.wrap(RequestBatch.parser());

  private RequestBatchParser() {}

  static RequestBatch parseBatch(byte[] frame) throws IOException {
    if (frame.length <= MAX_FIELD_COUNT * MIN_FIELD_BYTES) {
      return RequestBatch.parser().parseFrom(frame);
    }
    if (countFields(CodedInputStream.newInstance(frame), 1) > MAX_FIELD_COUNT) {
      throw new IOException("The frame has more than " + MAX_FIELD_COUNT + " fields");
    }
    return DISCARDING_PARSER.parseFrom(frame);
  }

  /** Counts the fields of a message, and of those {@code nestedDepth} levels below it. */
  private static int countFields(CodedInputStream input, int nestedDepth) throws IOException {
    int fieldCount = 0;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      fieldCount++;
      if (nestedDepth > 0
          && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        fieldCount += countFields(input, nestedDepth - 1);
        input.popLimit(outerLimit);
      } else {
        input.skipField(tag);
      }
    }
    return fieldCount;
  }
}
