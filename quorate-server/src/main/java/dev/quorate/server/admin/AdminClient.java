package dev.quorate.server.admin;

import dev.quorate.protocol.wire.NodeAddress;
import dev.quorate.protocol.wire.Welcome;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.TlsConfig;
import dev.quorate.server.security.TlsCredentials;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An operator's view of a cluster. It is thread-safe and holds no connection between calls, so it
 * needs no closing.
 */
public final class AdminClient {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(2);

  private final List<Address> seeds;
  private final @Nullable TlsCredentials tls;
  private final Duration timeout;

  /** The nodes of the latest status, so that the cluster is still found when the seeds are down. */
  private volatile List<Address> knownAddresses = List.of();

  /** Like {@link #create}, with credentials that are already loaded. */
  public AdminClient(List<Address> seeds, @Nullable TlsCredentials tls, Duration timeout) {
    if (seeds.isEmpty()) {
      throw new IllegalArgumentException("seeds must contain at least one address");
    }
    this.seeds = List.copyOf(seeds);
    this.tls = tls;
    this.timeout = timeout;
  }

  /**
   * Creates a client without connecting.
   *
   * @param seeds addresses of nodes, of which one must be reachable
   * @param tls an operator's credentials, or null for a cluster without TLS
   * @param timeout how long to wait for each step of a request to one node
   */
  public static AdminClient create(List<Address> seeds, @Nullable TlsConfig tls, Duration timeout)
      throws IOException {
    return new AdminClient(seeds, tls == null ? null : TlsCredentials.load(tls), timeout);
  }

  public boolean usesTls() {
    return tls != null;
  }

  /**
   * Asks every node in parallel. A node that does not answer is reported as unreachable.
   *
   * @throws IOException if no node answers, or if the seeds belong to different clusters
   */
  public ClusterStatus getClusterStatus() throws IOException {
    Map<Address, Answer> answers = new LinkedHashMap<>();
    queryNodes(Stream.concat(seeds.stream(), knownAddresses.stream()).toList(), answers);
    List<Welcome> welcomes = listWelcomes(answers);
    queryNodes(List.copyOf(collectAddresses(answers).values()), answers);
    Map<Integer, Address> addresses = collectAddresses(answers);
    queryNodes(List.copyOf(addresses.values()), answers);
    knownAddresses = List.copyOf(addresses.values());

    String clusterId = welcomes.getFirst().getClusterId();
    List<NodeStatus> nodes = new ArrayList<>();
    addresses.forEach((id, address) -> nodes.add(findStatus(clusterId, id, address, answers)));
    int groupCount =
        welcomes.stream()
            .mapToInt(welcome -> welcome.getTopology().getGroupsCount())
            .max()
            .orElseThrow();
    return ClusterStatus.summarizeReports(clusterId, groupCount, List.copyOf(nodes));
  }

  /**
   * Polls the status until it satisfies {@code condition}, and returns that status.
   *
   * @throws IOException if that takes longer than {@code waitTimeout}
   */
  public ClusterStatus waitUntil(Predicate<ClusterStatus> condition, Duration waitTimeout)
      throws IOException {
    return Retries.retryUntilTimeout(
        waitTimeout,
        () -> {
          ClusterStatus status = getClusterStatus();
          if (!condition.test(status)) {
            throw new IOException(status.describeProblems());
          }
          return status;
        });
  }

  /** Asks the seeds and every node that an answer names. Unlike a status, it needs no answer. */
  public RecoveryEvidence collectRecoveryEvidence(String clusterId) throws IOException {
    Map<Address, Answer> answers = new LinkedHashMap<>();
    queryNodes(seeds, answers);
    for (int answerCount = 0; answerCount < answers.size(); ) {
      answerCount = answers.size();
      queryNodes(List.copyOf(collectAddresses(answers).values()), answers);
    }
    RecoveryEvidence evidence = new RecoveryEvidence();
    for (Map.Entry<Address, Answer> answer : answers.entrySet()) {
      Address address = answer.getKey();
      switch (answer.getValue()) {
        case Answer.Success success when !success.welcome().getClusterId().equals(clusterId) ->
            evidence.addFailure(address, new AdminException("The node belongs to another cluster"));
        case Answer.Success success when success.status().failure() instanceof String reason ->
            evidence.addFailure(address, new AdminException(reason));
        case Answer.Success success ->
            evidence.addAnswer(
                success.status(),
                sendRequest(address, new AdminRequest.DescribeCluster(), ClusterDescription.class));
        case Answer.Failure failure -> evidence.addFailure(address, failure.cause());
      }
    }
    return evidence;
  }

  /** Asks only the seeds, in parallel, and omits those that do not answer. */
  public List<NodeStatus> listSeedStatuses() {
    Map<Address, Answer> answers = new LinkedHashMap<>();
    queryNodes(seeds, answers);
    return answers.values().stream()
        .filter(Answer.Success.class::isInstance)
        .map(answer -> ((Answer.Success) answer).status())
        .toList();
  }

  /** Sends {@code request} to the node at {@code address}, once. */
  <R> R sendRequest(Address address, AdminRequest request, Class<R> resultType) throws IOException {
    try (AdminConnection connection = AdminConnection.open(address, tls, timeout)) {
      return connection.sendRequest(request, resultType);
    }
  }

  /** Asks the reachable nodes of {@code status} in parallel, and omits those that fail now. */
  public <R> List<R> callReachableNodes(
      ClusterStatus status, AdminRequest request, Class<R> resultType) {
    List<CompletableFuture<Optional<R>>> calls =
        status.nodes().stream()
            .filter(NodeStatus::isReachable)
            .map(node -> startRequest(node, request, resultType))
            .toList();
    return calls.stream().flatMap(call -> call.join().stream()).toList();
  }

  /** Asks all {@code nodes} in parallel, and returns the ids of those that answer true. */
  List<Integer> listConfirmingNodeIds(List<NodeStatus> nodes, AdminRequest request) {
    Map<Integer, CompletableFuture<Optional<Boolean>>> calls = new TreeMap<>();
    nodes.forEach(node -> calls.put(node.nodeId(), startRequest(node, request, Boolean.class)));
    return calls.entrySet().stream()
        .filter(call -> call.getValue().join().orElse(false))
        .map(Map.Entry::getKey)
        .toList();
  }

  private <R> CompletableFuture<Optional<R>> startRequest(
      NodeStatus node, AdminRequest request, Class<R> resultType) {
    return CompletableFuture.supplyAsync(
        () -> tryRequest(node.address(), request, resultType), Thread::startVirtualThread);
  }

  private <R> Optional<R> tryRequest(Address address, AdminRequest request, Class<R> resultType) {
    try {
      return Optional.of(sendRequest(address, request, resultType));
    } catch (IOException unreachable) {
      return Optional.empty();
    }
  }

  private void queryNodes(List<Address> addresses, Map<Address, Answer> answers) {
    Map<Address, CompletableFuture<Answer>> queries = new LinkedHashMap<>();
    for (Address address : addresses) {
      if (!answers.containsKey(address) && !queries.containsKey(address)) {
        queries.put(
            address,
            CompletableFuture.supplyAsync(() -> queryNode(address), Thread::startVirtualThread));
      }
    }
    queries.forEach((address, query) -> answers.put(address, query.join()));
  }

  private Answer queryNode(Address address) {
    try (AdminConnection connection = AdminConnection.open(address, tls, timeout)) {
      NodeStatus status = connection.sendRequest(new AdminRequest.GetStatus(), NodeStatus.class);
      return new Answer.Success(connection.getWelcome(), status);
    } catch (IOException e) {
      return new Answer.Failure(e);
    }
  }

  /** Prefers the node lists of leaders: a node that was cut off may have missed its own removal. */
  private static Map<Integer, Address> collectAddresses(Map<Address, Answer> answers) {
    List<Answer.Success> successes =
        answers.values().stream()
            .filter(Answer.Success.class::isInstance)
            .map(Answer.Success.class::cast)
            .toList();
    List<Answer.Success> leaders =
        successes.stream().filter(answer -> answer.status().countLeaders() > 0).toList();
    Map<Integer, Address> addresses = new TreeMap<>();
    for (Answer.Success answer : leaders.isEmpty() ? successes : leaders) {
      for (NodeAddress node : answer.welcome().getTopology().getNodesList()) {
        addresses.put(node.getNodeId(), new Address(node.getHost(), node.getPort()));
      }
    }
    return addresses;
  }

  private static List<Welcome> listWelcomes(Map<Address, Answer> answers) throws IOException {
    List<Welcome> welcomes = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    boolean isRefused = false;
    for (Map.Entry<Address, Answer> answer : answers.entrySet()) {
      switch (answer.getValue()) {
        case Answer.Success success -> welcomes.add(success.welcome());
        case Answer.Failure failure -> {
          failures.add(answer.getKey() + ": " + failure.describeCause());
          isRefused |= failure.cause() instanceof AdminException;
        }
      }
    }
    if (welcomes.isEmpty()) {
      String message = "No node answered (" + String.join("; ", failures) + ")";
      throw isRefused ? new AdminException(message) : new IOException(message);
    }
    List<String> clusterIds = welcomes.stream().map(Welcome::getClusterId).distinct().toList();
    if (clusterIds.size() > 1) {
      throw new AdminException("The addresses belong to different clusters: " + clusterIds);
    }
    return welcomes;
  }

  private static NodeStatus findStatus(
      String clusterId, int nodeId, Address address, Map<Address, Answer> answers) {
    // A seed can be the address of a machine that has been replaced.
    for (Answer answer :
        Stream.concat(Stream.ofNullable(answers.get(address)), answers.values().stream())
            .toList()) {
      if (answer instanceof Answer.Success success
          && success.status().nodeId() == nodeId
          && success.welcome().getClusterId().equals(clusterId)) {
        return success.status();
      }
    }
    String reason =
        answers.get(address) instanceof Answer.Failure failure
            ? failure.describeCause()
            : "Another node answers at this address";
    return new NodeStatus(
        nodeId, address, findZone(nodeId, answers), reason, 0, List.of(), null, null);
  }

  private static @Nullable String findZone(int nodeId, Map<Address, Answer> answers) {
    return answers.values().stream()
        .filter(Answer.Success.class::isInstance)
        .map(answer -> ((Answer.Success) answer).welcome().getTopology())
        .flatMap(topology -> topology.getNodesList().stream())
        .filter(node -> node.getNodeId() == nodeId && node.hasZone())
        .map(NodeAddress::getZone)
        .findFirst()
        .orElse(null);
  }

  private sealed interface Answer {
    record Success(Welcome welcome, NodeStatus status) implements Answer {}

    record Failure(IOException cause) implements Answer {
      String describeCause() {
        String message = cause.getMessage();
        return message == null ? cause.toString() : message;
      }
    }
  }
}
