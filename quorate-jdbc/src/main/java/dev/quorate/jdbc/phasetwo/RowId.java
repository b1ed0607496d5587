package dev.quorate.jdbc.phasetwo;

import dev.quorate.jdbc.catalog.Table;
import dev.quorate.jdbc.catalog.Tuple;

/** Identifies a row within one generation of the schema. */
record RowId(Table table, Tuple key) {}
