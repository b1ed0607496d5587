package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;

/** Identifies a row within one generation of the schema. */
record RowId(Table table, Tuple key) {}
