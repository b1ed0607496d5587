package dev.quorate.jdbc.internal.dialect;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What {@link DefinitionProbes} need to tell whether a cached definition is current.
 *
 * @param signature equal for two loads of a table exactly if they found the same definition
 * @param referenceCheck a statement that fails once the actions of the foreign keys to the table
 *     have changed; null if the table's probe also fails then
 * @param indexedColumns the columns that a foreign key can reference
 */
public record DefinitionVersion(
    String signature, @Nullable String referenceCheck, Set<String> indexedColumns) {}
