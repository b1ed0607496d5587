package dev.quorate.jdbc.internal.dialect;

import dev.quorate.jdbc.internal.product.TableName;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * A function that may write and that the database calls for an object, such as an operator, a
 * constraint, a row-security policy or another function.
 *
 * @param writerNames the function itself or those of its callees that may write
 * @param objectDescription names the object in a message
 */
public record ImplicitCall(
    String functionName, Set<String> writerNames, String objectDescription, Cause cause) {
  /** Which statements use the object. */
  public sealed interface Cause {}

  /** Any statement in which {@code pattern} occurs. */
  public record Text(Pattern pattern) implements Cause {}

  /** Any read of a table or view that has {@code relationName}. */
  public record Read(String relationName) implements Cause {}

  /** Any write to {@code table}, or its undo. */
  public record Write(TableName table) implements Cause {}
}
