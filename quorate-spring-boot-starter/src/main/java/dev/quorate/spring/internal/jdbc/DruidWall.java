package dev.quorate.spring.internal.jdbc;

import com.alibaba.druid.filter.Filter;
import com.alibaba.druid.filter.FilterAdapter;
import com.alibaba.druid.pool.DruidDataSource;
import com.alibaba.druid.wall.WallConfig;
import com.alibaba.druid.wall.WallFilter;
import dev.quorate.jdbc.QuorateConnection;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.AopUtils;
import org.springframework.boot.jdbc.DataSourceUnwrapper;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/**
 * Moves Druid's wall filter from below the wrapper to above it. It then judges the application's
 * SQL as written, and not Quorate's own, which its parser rejects.
 */
final class DruidWall {
  private static final boolean IS_DRUID_PRESENT =
      ClassUtils.isPresent(
          "com.alibaba.druid.pool.DruidDataSource", DruidWall.class.getClassLoader());
  private static final Set<String> SQL_METHOD_NAMES =
      Set.of(
          "prepareStatement",
          "prepareCall",
          "addBatch",
          "execute",
          "executeQuery",
          "executeUpdate",
          "executeLargeUpdate");

  @FunctionalInterface
  private interface SqlCheck {
    void checkSql(String sql) throws SQLException;
  }

  private DruidWall() {}

  /** Takes the filter out of {@code pool}, and returns what applies it to a connection instead. */
  static UnaryOperator<Connection> takeFilter(DataSource pool) {
    SqlCheck check = IS_DRUID_PRESENT ? DruidFilters.takeCheck(pool) : null;
    return check == null
        ? UnaryOperator.identity()
        : connection -> wrapConnection(connection, check);
  }

  private static Connection wrapConnection(Connection connection, SqlCheck check) {
    return (Connection)
        createProxy(
            connection instanceof QuorateConnection ? QuorateConnection.class : Connection.class,
            connection,
            null,
            check);
  }

  /** {@code owner} is the proxy of a statement's connection. */
  @SuppressWarnings("ReferenceEquality") // It implements equals.
  private static Object createProxy(
      Class<?> type, Object target, @Nullable Object owner, SqlCheck check) {
    return Proxy.newProxyInstance(
        DruidWall.class.getClassLoader(),
        new Class<?>[] {type},
        (proxy, method, arguments) -> {
          if (ReflectionUtils.isEqualsMethod(method)) {
            return proxy == arguments[0];
          } else if (owner != null && method.getName().equals("getConnection")) {
            return owner;
          } else if (arguments != null
              && arguments[0] instanceof String sql
              && SQL_METHOD_NAMES.contains(method.getName())) {
            check.checkSql(sql);
          }
          Object result = AopUtils.invokeJoinpointUsingReflection(target, method, arguments);
          return result != null && Statement.class.isAssignableFrom(method.getReturnType())
              ? createProxy(method.getReturnType(), result, proxy, check)
              : result;
        });
  }

  /** Only this class needs Druid on the class path. */
  private static final class DruidFilters {
    static @Nullable SqlCheck takeCheck(DataSource pool) {
      DruidDataSource druid = DataSourceUnwrapper.unwrap(pool, DruidDataSource.class);
      List<Filter> filters = druid == null ? List.of() : druid.getProxyFilters();
      List<WallFilter> walls = new ArrayList<>();
      for (int index = 0; index < filters.size(); index++) {
        if (filters.get(index) instanceof WallFilter wall) {
          if (!wall.isInited()) {
            wall.init(druid);
          }
          verifySettings(wall.getConfig());
          walls.add(wall);
          // Open connections have cached the length of the chain.
          filters.set(index, new FilterAdapter() {});
        }
      }
      if (walls.isEmpty()) {
        return null;
      }
      return sql -> {
        for (WallFilter wall : walls) {
          wall.check(sql);
        }
      };
    }

    private static void verifySettings(WallConfig config) {
      if (config.getTenantColumn() != null
          || config.getTenantCallBack() != null
          || config.getUpdateCheckHandler() != null
          || !(config.isCommitAllow()
              && config.isRollbackAllow()
              && config.isMetadataAllow()
              && config.isWrapAllow())) {
        throw new IllegalArgumentException(
            "With Quorate, Druid's wall filter only checks SQL text. Remove its tenant settings and its updateCheckHandler, and allow commit, rollback, metadata and wrap");
      }
    }
  }
}
