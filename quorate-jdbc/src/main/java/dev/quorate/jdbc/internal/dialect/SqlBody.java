package dev.quorate.jdbc.internal.dialect;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * SQL that the database runs for a view, a trigger or a routine.
 *
 * @param text null if the account cannot see it, or it is in another language
 * @param schemas in which an unqualified name may be resolved, beside the session's namespace
 */
public record SqlBody(@Nullable String text, List<String> schemas) {}
