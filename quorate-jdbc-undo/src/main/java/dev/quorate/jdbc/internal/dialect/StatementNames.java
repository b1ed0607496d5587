package dev.quorate.jdbc.internal.dialect;

import dev.quorate.jdbc.internal.product.Identifier;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The names and symbols through which a statement can reach stored code.
 *
 * @param writeKinds how it may change {@code writtenTable}
 * @param functions each name that it calls, or that follows a dot as in {@code alias.function}
 * @param symbols the distinct characters of its operators
 */
public record StatementNames(
    List<StoredCode.Name> readRelations,
    StoredCode.@Nullable Name writtenTable,
    Set<WriteKind> writeKinds,
    List<Identifier> functions,
    String symbols) {}
