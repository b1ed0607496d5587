package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import java.util.List;

/**
 * The rows of an insert that fails on any conflict.
 *
 * @param counterIndex the column whose value the database has generated in each row, or -1
 */
public record InsertedRows(Table table, List<Tuple> images, int counterIndex) {}
