package dev.quorate.testkit.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The lines of JSON that a parent and its child exchange over the child's standard streams. */
final class ControlMessage {
  private ControlMessage() {}

  /** A call of one method of the child's control interface. */
  record Request(long id, String method, List<JsonNode> arguments) {}

  /** The result of a call, or the message of the exception that it threw. */
  record Response(long id, JsonNode result, @Nullable String failure) {}
}
