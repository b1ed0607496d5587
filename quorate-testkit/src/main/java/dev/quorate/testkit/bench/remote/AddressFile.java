package dev.quorate.testkit.bench.remote;

import dev.quorate.cli.ClusterFiles;
import dev.quorate.protocol.toml.TomlTable;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.TlsConfig;
import dev.quorate.server.security.CertificateAuthority;
import dev.quorate.server.security.TlsCredentials;
import dev.quorate.testkit.bench.host.HostPlan;
import dev.quorate.testkit.bench.worker.ParticipantKind;
import dev.quorate.testkit.cluster.Directories;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.workload.ClusterShape;
import dev.quorate.testkit.workload.DatabasePartition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The machines of a benchmark and their roles. A machine may have several roles.
 *
 * @param coordinators the address of node {@code i + 1} at index {@code i}; empty if the cluster is
 *     started externally
 * @param loadHosts the first is the controller
 */
public record AddressFile(
    ClusterFiles clusterFiles,
    List<Address> coordinators,
    List<String> serviceHosts,
    List<String> loadHosts,
    int controlPort) {
  private static final int DEFAULT_CONTROL_PORT = 7449;
  private static final String CONTROLLER_NAME = "controller";

  /** Reads and validates {@code file}, or throws {@link IllegalArgumentException}. */
  public static AddressFile readFile(Path file) {
    return TomlTable.readFile(file, table -> parseAddresses(table, file));
  }

  private static AddressFile parseAddresses(TomlTable table, Path file) {
    table.checkFields("cluster_directory", "coordinators", "services", "load", "control_port");
    List<String> loadHosts = table.getStrings("load").stream().distinct().toList();
    if (loadHosts.isEmpty()) {
      throw table.createError("load", "expected at least one host");
    }
    Path clusterDirectory =
        file.toAbsolutePath()
            .resolveSibling(
                table.hasField("cluster_directory")
                    ? table.getString("cluster_directory")
                    : "cluster");
    AddressFile addresses =
        new AddressFile(
            new ClusterFiles(clusterDirectory.normalize()),
            table.getStrings("coordinators").stream().map(Address::parse).toList(),
            table.hasField("services") ? table.getStrings("services") : loadHosts,
            loadHosts,
            table.hasField("control_port")
                ? table.getInteger("control_port", 1, 65_535)
                : DEFAULT_CONTROL_PORT);
    if (addresses.serviceHosts().isEmpty()) {
      throw table.createError("services", "expected at least one host");
    }
    addresses.listHostNames().forEach(addresses::getControlAddress);
    return addresses;
  }

  /** Returns the names of all machines, the controller's first. */
  public List<String> listHostNames() {
    return Stream.of(
            loadHosts.stream(), serviceHosts.stream(), coordinators.stream().map(Address::host))
        .flatMap(names -> names)
        .distinct()
        .toList();
  }

  /** Assigns the databases in rotation to the service machines, or the load machines' memory. */
  public List<HostPlan> planHosts(Catalog catalog, ParticipantKind participants) {
    if (participants == ParticipantKind.MEMORY) {
      DatabasePartition.checkWorkload(catalog.getWorkload(), loadHosts.size());
    }
    return listHostNames().stream()
        .map(
            name ->
                new HostPlan(
                    name,
                    IntStream.rangeClosed(1, coordinators.size())
                        .filter(nodeId -> coordinators.get(nodeId - 1).host().equals(name))
                        .boxed()
                        .toList(),
                    catalog.listDatabases().stream()
                        .filter(database -> isDatabaseOnHost(database, name, participants))
                        .map(Catalog.Database::index)
                        .toList(),
                    loadHosts.indexOf(name),
                    loadHosts.size()))
        .toList();
  }

  /**
   * Writes the cluster's files, unless it is external, and certificates for the control
   * connections. Those have an authority of their own, so they give no access to the cluster.
   */
  public void writeFiles(ClusterShape shape, int groupCount, int replicasPerGroup)
      throws IOException {
    if (!coordinators.isEmpty()) {
      clusterFiles.writeFiles(
          shape.createConfig(coordinators, groupCount, replicasPerGroup), /* usesTls= */ true);
    } else if (!Files.exists(clusterFiles.getOperatorFile())
        || !Files.exists(clusterFiles.getClientFile())) {
      throw new IllegalArgumentException(
          "without coordinators, "
              + clusterFiles.directory()
              + " must hold the client.toml and operator.toml of a running cluster");
    }
    Directories.deleteTree(getControlDirectory());
    CertificateAuthority authority =
        CertificateAuthority.create(Directories.createTree(getControlDirectory()));
    authority.issueOperatorCertificate(CONTROLLER_NAME);
    List<String> names = listHostNames();
    for (int index = 1; index < names.size(); index++) {
      authority.issueNodeCertificate(index, List.of(names.get(index)));
    }
  }

  Address getControlAddress(String hostName) {
    return new Address(hostName, controlPort);
  }

  /** Loads the credentials with which {@code hostName} takes part in control connections. */
  TlsCredentials loadCredentials(String hostName) throws IOException {
    int index = listHostNames().indexOf(hostName);
    String name = index == 0 ? CONTROLLER_NAME : "node-" + index;
    Path directory = getControlDirectory();
    if (!Files.exists(directory.resolve(name + ".pem"))) {
      throw new IllegalArgumentException(
          directory
              + " has no certificate for "
              + hostName
              + "; run the command once with --prepare and copy "
              + clusterFiles.directory()
              + " to every machine");
    }
    return TlsCredentials.load(
        new TlsConfig(
            directory.resolve("ca.pem"),
            directory.resolve(name + ".pem"),
            directory.resolve(name + ".key")));
  }

  private boolean isDatabaseOnHost(
      Catalog.Database database, String hostName, ParticipantKind participants) {
    if (participants != ParticipantKind.MEMORY) {
      return serviceHosts.get(database.index() % serviceHosts.size()).equals(hostName);
    }
    return loadHosts.contains(hostName)
        && new DatabasePartition(loadHosts.indexOf(hostName), loadHosts.size())
            .containsDatabase(database.indexInService());
  }

  private Path getControlDirectory() {
    return clusterFiles.directory().resolve("bench-control");
  }
}
