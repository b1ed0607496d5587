package dev.quorate.jdbc.internal.core;

import java.sql.ResultSet;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Reads a whole result. */
@FunctionalInterface
public interface ResultReader<T extends @Nullable Object> {
  T readResult(ResultSet rows) throws SQLException;
}
