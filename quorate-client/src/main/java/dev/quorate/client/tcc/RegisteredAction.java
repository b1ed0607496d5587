package dev.quorate.client.tcc;

import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.json.JsonCodec;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An action with the JSON conversion of its request and result. */
final class RegisteredAction {
  private static final Pattern VALID_NAME = Pattern.compile("[A-Za-z0-9._-]{1,128}");

  private final BranchAction action;

  /** Those of the request and, with a try, of the result. */
  private final List<JsonCodec> codecs;

  RegisteredAction(BranchAction action) {
    this.action = action;
    if (!VALID_NAME.matcher(action.getName()).matches()) {
      throw new IllegalArgumentException(
          "The name of " + action.getClass() + " must match " + VALID_NAME);
    }
    codecs =
        JsonCodec.forTypeArguments(
            action.getClass(), hasTry() ? TccAction.class : ConfirmOnlyAction.class);
    if (codecs.isEmpty() || codecs.stream().anyMatch(JsonCodec::isUntyped)) {
      throw new IllegalArgumentException(
          action.getClass() + " must name concrete type arguments for its request and result");
    }
  }

  String getName() {
    return action.getName();
  }

  boolean hasTry() {
    return action instanceof TccAction;
  }

  String encodeRequest(Object request) {
    return codecs.get(0).encodeValue("The request of action " + getName(), request);
  }

  String encodeResult(Object result) {
    return codecs.get(1).encodeValue("The result of action " + getName(), result);
  }

  @SuppressWarnings("unchecked") // Values are decoded as the action's own type arguments.
  void confirm(String idempotencyKey, BranchRecord record) throws Exception {
    Object request = codecs.get(0).decodeValue(record.getRequestJson());
    try (TransactionContext.Scope ignored = TransactionContext.suspendTransaction()) {
      if (hasTry()) {
        Object result = Objects.requireNonNull(decodeResult(record), "The try has no result");
        ((TccAction<Object, Object>) action).confirm(idempotencyKey, request, result);
      } else {
        ((ConfirmOnlyAction<Object>) action).confirm(idempotencyKey, request);
      }
    }
  }

  @SuppressWarnings("unchecked") // As in confirm.
  void cancel(String idempotencyKey, BranchRecord record) throws Exception {
    if (hasTry()) {
      Object request = codecs.get(0).decodeValue(record.getRequestJson());
      try (TransactionContext.Scope ignored = TransactionContext.suspendTransaction()) {
        ((TccAction<Object, Object>) action).cancel(idempotencyKey, request, decodeResult(record));
      }
    }
  }

  private @Nullable Object decodeResult(BranchRecord record) throws IOException {
    return record.result() == null ? null : codecs.get(1).decodeValue(record.result());
  }
}
