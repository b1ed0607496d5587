package dev.quorate.jdbc.internal.proxy;

import java.lang.reflect.Method;
import java.sql.CallableStatement;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Records the output parameters and the named parameters of a call, for each execution. */
final class CallableProxy extends JdbcProxy {
  private final LogicalPreparedStatement statement;

  private CallableProxy(LogicalPreparedStatement statement) {
    this.statement = statement;
  }

  static CallableStatement wrapStatement(LogicalPreparedStatement statement) {
    CallableStatement proxy = new CallableProxy(statement).createProxy(CallableStatement.class);
    statement.setVisibleStatement(proxy);
    return proxy;
  }

  @Override
  LogicalConnection findConnection() {
    return statement.getLogicalConnection();
  }

  @Override
  @Nullable Object handleCall(Object proxy, Method method, Arguments arguments)
      throws SQLException {
    if (method.getDeclaringClass() != CallableStatement.class) {
      return callDelegate(statement, method, arguments);
    } else if (method.getReturnType() != void.class) {
      return callDelegate(statement.getExecutedCall(method.getName()), method, arguments);
    }
    boolean isNamedParameter = method.getName().startsWith("set");
    statement.addSetting(
        isNamedParameter + " " + arguments.getValue(0),
        new StatementOptions.Setting(
            0, isNamedParameter, physical -> callDelegate(physical, method, arguments)));
    return null;
  }
}
