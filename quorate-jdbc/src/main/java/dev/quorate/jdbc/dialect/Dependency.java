package dev.quorate.jdbc.dialect;

/**
 * A function or a view that the database evaluates although a statement does not name it.
 *
 * @param relationName the view that uses it, or the table with such a column default
 */
public record Dependency(String relationName, String usedName, boolean isDefault) {}
