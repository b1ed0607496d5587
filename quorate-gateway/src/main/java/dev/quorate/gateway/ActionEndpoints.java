package dev.quorate.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.tcc.TccParticipant;
import dev.quorate.protocol.TransactionHeader;
import java.util.List;

/**
 * Runs the try of an action as the callee of a call. Its receipt makes the commit depend on exactly
 * one execution, also if the request is lost or repeated.
 */
final class ActionEndpoints {
  private final TccParticipant participant;
  private final List<CallbackAction> actions;

  ActionEndpoints(TccParticipant participant, List<CallbackAction> actions) {
    this.participant = participant;
    this.actions = actions;
  }

  void addRoutes(Router router) {
    for (CallbackAction action : actions) {
      router.addBlockingRoute(
          "/v1/actions/" + action.getName() + "/try", body -> executeTry(action, body));
    }
  }

  private JsonNode executeTry(CallbackAction action, JsonNode body) {
    Json.checkFields(body, "header", "request");
    TransactionHeader header = TransactionEndpoints.getHeader(body);
    if (header.callId() == 0 || !body.has("request")) {
      throw new IllegalArgumentException(
          "A try needs the field request, and a header with a new call id other than 0");
    }
    TransactionContext context = TransactionContext.fromHeader(header);
    String result =
        context.callBound(
            () -> participant.executeTry(action, CallbackAction.encodeValue(body.get("request"))));
    return Json.createObject()
        .put("receipt", context.createReceipt())
        .putRawValue("result", CallbackAction.embedValue(result));
  }
}
