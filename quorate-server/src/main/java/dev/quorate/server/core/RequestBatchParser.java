package dev.quorate.server.core;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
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
  /** Requests, and the fields and keys in them. A frame within the other limits has fewer. */
  private static final int MAX_FIELD_COUNT = 500_000;

  private static final int REQUEST_DEPTH = 1;
  private static final int MIN_FIELD_BYTES = 2;
  private static final Parser<RequestBatch> DISCARDING_PARSER =
      DiscardUnknownFieldsParser.wrap(RequestBatch.parser());

  private RequestBatchParser() {}

  static RequestBatch parseBatch(byte[] frame) throws IOException {
    if (frame.length <= MAX_FIELD_COUNT * MIN_FIELD_BYTES) {
      return RequestBatch.parser().parseFrom(frame);
    }
    if (countFields(CodedInputStream.newInstance(frame), RequestBatch.getDescriptor(), 0)
        > MAX_FIELD_COUNT) {
      throw new IOException("The frame has more than " + MAX_FIELD_COUNT + " fields");
    }
    return DISCARDING_PARSER.parseFrom(frame);
  }

  /**
   * Counts the fields of a message of {@code type}, and of the messages in it. Below the fields of
   * a request, only those count that become an object.
   */
  private static int countFields(CodedInputStream input, Descriptor type, int depth)
      throws IOException {
    int fieldCount = 0;
    for (int tag = input.readTag();
        tag != 0 && fieldCount <= MAX_FIELD_COUNT;
        tag = input.readTag()) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      boolean isLengthDelimited =
          WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
      if (depth <= REQUEST_DEPTH || field == null || !isNumber(field, tag)) {
        fieldCount++;
      }
      if (isLengthDelimited && field != null && field.getType() == FieldDescriptor.Type.MESSAGE) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        fieldCount += countFields(input, field.getMessageType(), depth + 1);
        input.popLimit(outerLimit);
      } else {
        input.skipField(tag);
      }
    }
    return fieldCount;
  }

  /** The parser keeps a field of another wire type as an object, like an unknown one. */
  private static boolean isNumber(FieldDescriptor field, int tag) {
    int wireType = WireFormat.getTagWireType(tag);
    return wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED
        ? field.isPackable()
        : wireType == field.getLiteType().getWireType();
  }
}
