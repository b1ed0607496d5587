package dev.quorate.jdbc.internal.session;

import java.sql.PreparedStatement;
import java.sql.SQLException;

/** A parameter value that can be bound any number of times, at any index. */
@FunctionalInterface
public interface Binding {
  void bindTo(PreparedStatement statement, int parameterIndex) throws SQLException;
}
