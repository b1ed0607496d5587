package dev.quorate.jdbc.internal.dialect;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The part of a relation's definition that determines what a statement on it reads.
 *
 * @param indexes the columns of every index in order, without its expressions
 * @param comparisons by column name; absent if the column's equality cannot be reproduced
 * @param sources name the other relations whose rows a read returns or depends on, as for a view, a
 *     partition or a row-security policy
 * @param updateTriggers those {@code triggers} that an update may fire
 * @param guardedUpdateTriggers the same, each inside an IF statement for its WHEN condition
 * @param otherWriteBodies what a write may run beside triggers, such as a function in a default
 */
public record ReadDefinition(
    List<List<String>> indexes,
    Map<String, Comparison> comparisons,
    List<SqlBody> sources,
    List<SqlBody> triggers,
    List<SqlBody> updateTriggers,
    List<SqlBody> guardedUpdateTriggers,
    List<SqlBody> otherWriteBodies) {
  public List<SqlBody> listWriteBodies() {
    return Stream.concat(triggers.stream(), otherWriteBodies.stream()).toList();
  }
}
