package dev.quorate.checkout;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command line of {@code scripts/bench-checkout}. */
final class Options {
  @Option(names = "--parts", split = ",", paramLabel = "PART", description = "What to measure.")
  Set<Part> parts = EnumSet.allOf(Part.class);

  @Option(
      names = "--modes",
      split = ",",
      paramLabel = "MODE",
      defaultValue = "${sys:checkout.modes:-none,quorate,prepared,seata}",
      description = "The coordinators to compare.")
  Set<Mode> modes = EnumSet.allOf(Mode.class);

  @Option(names = "--repeats", description = "Runs of each mode, each with new processes and data.")
  int repeatCount = 3;

  @Option(
      names = "--rate",
      description = "Checkouts per second at which costs, counts and latencies are measured.")
  double fixedRatePerS = 10.0 * Runtime.getRuntime().availableProcessors();

  @Option(names = "--time-scale", description = "Multiplies every warm-up and measured interval.")
  double timeScale = 1;

  @Option(names = "--seed", description = "The seed of the first repeat; random by default.")
  long seed = new SplittableRandom().nextInt(1_000_000);

  @Option(names = "--service-option", description = "An additional JVM option of the services.")
  List<String> serviceOptions = new ArrayList<>();

  @Option(
      names = "--profile",
      description = "After each peak, records a JFR profile of each service beside its log.")
  boolean recordsProfile;

  @Option(names = "--output-directory", description = "Retains logs and recordings there.")
  @Nullable Path outputDirectory;
}
