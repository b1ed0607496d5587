package dev.quorate.client.tcc;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import dev.quorate.client.TransactionContext;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An action with the JSON conversion of its request and result. */
final class RegisteredAction {
  private static final Pattern VALID_NAME = Pattern.compile("[A-Za-z0-9._-]{1,128}");
  private static final Pattern UNPAIRED_SURROGATE = Pattern.compile("\\p{Cs}");
  private static final int MAX_JSON_LENGTH = 65_536;

  /** Unknown fields are ignored, so that two versions of a service can share their records. */
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          // A set keeps its iteration order.
          .addModule(new SimpleModule().addAbstractTypeMapping(Set.class, LinkedHashSet.class))
          .build();

  private final BranchAction action;
  private final JavaType[] typeArguments;

  RegisteredAction(BranchAction action) {
    this.action = action;
    if (!VALID_NAME.matcher(action.getName()).matches()) {
      throw new IllegalArgumentException(
          "The name of " + action.getClass() + " must match " + VALID_NAME);
    }
    typeArguments =
        MAPPER
            .constructType(action.getClass())
            .findTypeParameters(hasTry() ? TccAction.class : ConfirmOnlyAction.class);
    if (typeArguments.length == 0
        || Arrays.stream(typeArguments).anyMatch(JavaType::isJavaLangObject)) {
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
    return encodeValue("request", request, typeArguments[0]);
  }

  String encodeResult(Object result) {
    return encodeValue("result", result, typeArguments[1]);
  }

  @SuppressWarnings("unchecked") // Values are decoded as the action's own type arguments.
  void confirm(String idempotencyKey, BranchRecord record) throws Exception {
    Object request = MAPPER.readValue(record.request(), typeArguments[0]);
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
      Object request = MAPPER.readValue(record.request(), typeArguments[0]);
      try (TransactionContext.Scope ignored = TransactionContext.suspendTransaction()) {
        ((TccAction<Object, Object>) action).cancel(idempotencyKey, request, decodeResult(record));
      }
    }
  }

  private @Nullable Object decodeResult(BranchRecord record) throws JsonProcessingException {
    return record.result() == null ? null : MAPPER.readValue(record.result(), typeArguments[1]);
  }

  /** A store may encode JSON as UTF-8, which has no unpaired surrogates. */
  private static String escapeUnpairedSurrogates(String json) {
    return UNPAIRED_SURROGATE
        .matcher(json)
        .replaceAll(match -> "\\\\u" + HexFormat.of().toHexDigits(match.group().charAt(0)));
  }

  /** Also decodes the value: one that phase two cannot read must fail before the vote. */
  private String encodeValue(String role, Object value, JavaType type) {
    String subject = "The " + role + " of action " + getName();
    Objects.requireNonNull(value, subject + " is null");
    try {
      String json = escapeUnpairedSurrogates(MAPPER.writerFor(type).writeValueAsString(value));
      if (json.length() > MAX_JSON_LENGTH) {
        throw new IllegalArgumentException(
            subject
                + " has "
                + json.length()
                + " JSON characters; the limit is "
                + MAX_JSON_LENGTH);
      }
      String difference =
          new DecodedValues(MAPPER).findDifference(value, MAPPER.readValue(json, type), type);
      if (difference != null) {
        throw new IllegalArgumentException(
            subject
                + " cannot be read back from JSON: "
                + difference
                + "; use a record with exact types");
      }
      return json;
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(
          subject + " cannot be stored as JSON: " + e.getOriginalMessage(), e);
    }
  }
}
