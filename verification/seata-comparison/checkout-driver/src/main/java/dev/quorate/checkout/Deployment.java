package dev.quorate.checkout;

import java.nio.file.Path;
import com.sun.management.OperatingSystemMXBean;
import dev.quorate.testdatabases.DatabaseServer;
import dev.quorate.testkit.cluster.ProcessException;
import dev.quorate.testkit.cluster.Tasks;
import dev.quorate.testkit.cluster.Workspace;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;

/** New databases, coordinators and services for one run. */
record Deployment(
    Path directory, Mode mode, Databases databases, Coordinators coordinators, List<Service> services) {
  /** The heap of a Seata server, which is twice that of a service. */
  static final long HEAP_SIZE_MIB =
      Math.clamp(
          (ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
                  >> 20)
              / 10,
          512,
          4_096);

  private static final int POOL_SIZE = 64;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
  private static final List<String> COMMON_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "-XX:+UseParallelGC",
          "-Xms" + HEAP_SIZE_MIB / 2 + "m",
          "-Xmx" + HEAP_SIZE_MIB / 2 + "m",
          "-XX:+AlwaysPreTouch",
          "-XX:-UseDynamicNumberOfCompilerThreads", // The CPU time of an exited thread is
          // unreadable.
          "-XX:+UseTransparentHugePages",
          "-Dlogging.level.root=WARN",
          "-Dspring.sql.init.mode=never",
          "-Dspring.datasource.hikari.maximum-pool-size=" + POOL_SIZE,
          "-Dserver.tomcat.threads.max=" + Measurement.MAX_CONCURRENCY,
          "-Dserver.tomcat.accept-count=" + Load.MAX_OPEN_COUNT,
          "-Dserver.tomcat.max-keep-alive-requests=-1");

  /** Returns once the services accept requests. Closing {@code workspace} ends every process. */
  static Deployment start(
      Workspace workspace, Mode mode, Scenario scenario, List<String> extraOptions)
      throws Exception {
    FutureTask<Coordinators> coordinatorStart =
        new FutureTask<>(() -> Coordinators.start(workspace, mode));
    Thread.startVirtualThread(coordinatorStart);
    Databases databases = Databases.start(workspace);
    databases.createTables(mode);
    DatabaseServer postgresql =
        scenario == Scenario.PGBOUNCER
            ? workspace.addResource(databases.postgresql().startPgbouncer("public", POOL_SIZE))
            : databases.postgresql();
    String stockUrl =
        databases.stock().jdbcUrl().replace("jdbc:mariadb:", "jdbc:mysql:") + "&sslMode=DISABLED";
    Coordinators coordinators = coordinatorStart.get();

    List<String> options =
        Stream.of(COMMON_OPTIONS, coordinators.serviceOptions(), extraOptions)
            .flatMap(List::stream)
            .toList();
    // Prepared mode has no reservable columns, so its buyers queue for the row.
    String stockProfile =
        scenario == Scenario.FLASH_SALE && mode != Mode.PREPARED ? "flash-sale" : "stock";
    Service stock =
        Service.start(
            workspace, "stock", stockUrl, options, "--spring.profiles.active=" + stockProfile);
    Service wallet = Service.start(workspace, "wallet", postgresql.getJdbcUrl("wallet"), options);
    Service order =
        Service.start(
            workspace,
            "order",
            postgresql.getJdbcUrl("orders"),
            options,
            "--checkout.stock-url=" + stock.getUrl(),
            "--checkout.wallet-url=" + wallet.getUrl());
    List<Service> services = List.of(order, stock, wallet);
    if (!Tasks.waitUntil(START_TIMEOUT, () -> services.stream().allMatch(Service::isListening))) {
      throw new ProcessException("the services did not listen within " + START_TIMEOUT);
    }
    return new Deployment(workspace.getDirectory(), mode, databases, coordinators, services);
  }

  String getCheckoutUrl() {
    return services.getFirst().getUrl() + "/orders";
  }

  /** Returns the URL of a product's quantity, without the product. */
  String getProductUrlPrefix() {
    return services.get(1).getUrl() + "/stock/";
  }
}
