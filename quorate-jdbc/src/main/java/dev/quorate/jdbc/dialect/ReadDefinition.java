package dev.quorate.jdbc.dialect;

import java.util.List;
import java.util.Map;

/**
 * The part of a relation's definition that determines what a statement on it reads.
 *
 * @param indexes the columns of every index in order, without its expressions
 * @param comparisons by column name; absent if the column's equality cannot be reproduced
 * @param sources name the other relations whose rows a read returns or depends on, as for a view, a
 *     partition or a row-security policy
 * @param writeBodies what a write may run, such as a trigger or a function in a column default
 */
public record ReadDefinition(
    List<List<String>> indexes,
    Map<String, Comparison> comparisons,
    List<SqlBody> sources,
    List<SqlBody> writeBodies) {}
