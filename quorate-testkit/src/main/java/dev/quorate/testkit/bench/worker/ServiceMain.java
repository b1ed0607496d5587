package dev.quorate.testkit.bench.worker;

import static java.util.Objects.requireNonNull;

import dev.quorate.testkit.cluster.ControlServer;
import dev.quorate.testkit.fault.InstanceState;
import dev.quorate.testkit.participant.sql.ServiceHost;
import dev.quorate.testkit.participant.sql.ServiceHostSpec;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A process that runs service instances on SQL databases. */
public final class ServiceMain implements ServiceControl {
  private volatile @Nullable InstanceHooks hooks;

  private ServiceMain() {}

  public static void main(String[] arguments) throws IOException {
    ControlServer.serveParent(ServiceControl.class, new ServiceMain());
  }

  @Override
  public void startInstances(WorkerSpec worker, ServiceHostSpec spec) {
    try {
      hooks =
          new InstanceHooks(
              new ServiceHost(
                  worker.run().createCatalog(),
                  spec,
                  worker.createClientFactoryPerLoop(),
                  worker.getHistoryPath()));
    } catch (SQLException e) {
      throw new IllegalStateException("cannot start the instances: " + e.getMessage(), e);
    }
  }

  @Override
  public void applyStates(List<InstanceState> states) {
    requireNonNull(hooks).applyStates(states);
  }
}
