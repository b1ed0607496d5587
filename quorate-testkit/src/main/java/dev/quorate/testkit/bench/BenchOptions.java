package dev.quorate.testkit.bench;

import dev.quorate.testkit.bench.host.HostTuning;
import dev.quorate.testkit.bench.remote.AddressFile;
import dev.quorate.testkit.bench.worker.RunSpec;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The options of one benchmark command.
 *
 * @param outputDirectory null for a temporary directory that is retained only after a failure
 */
public record BenchOptions(
    RunSpec spec,
    boolean saturates,
    Placement placement,
    HostTuning tuning,
    @Nullable Path outputDirectory) {

  /** Where the processes run. */
  public sealed interface Placement {
    /** Everything on this machine, over loopback. */
    record Local(int nodeCount, int groupCount, boolean usesTls) implements Placement {}

    /** On the machines of {@code addresses}, of which this one is {@code hostName}. */
    record Distributed(AddressFile addresses, String hostName) implements Placement {}
  }
}
