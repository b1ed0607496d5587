package dev.quorate.client.internal.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.ServerAddress;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.protocol.wire.LogPosition;
import dev.quorate.protocol.wire.Redirect;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Welcome;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a connection to the leader of one group.
 *
 * <p>A probe is a connection that sends a ping; the one that is answered without a redirect becomes
 * the leader connection. A leader that leaves a ping unanswered is suspected. It keeps its
 * connection while the other replicas are probed, so a leader that is merely slow loses nothing.
 *
 * <p>A redirected probe stays open as a standby, also after the search, so a failover costs no TLS
 * handshake at the moment when all clients would need one.
 *
 * <p>A leader that a follower hears and the client does not is probed in a tunnel through that
 * follower. A direct connection replaces the tunnel once the standbys' ping gets one.
 */
final class LeaderTracker {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderTracker.class);

  /** Counted in ticks and not in time, so that a stall of the client itself suspects nobody. */
  private static final int PING_TIMEOUT_TICKS =
      (Timeouts.SILENCE_MS - Timeouts.PROBE_MS) / Dispatcher.TICK_INTERVAL_MS + 1;

  private static final long SILENCE_NANOS = MILLISECONDS.toNanos(Timeouts.SILENCE_MS);
  private static final long FAILOVER_NANOS = MILLISECONDS.toNanos(Timeouts.FAILOVER_MS);
  private static final long OUTAGE_NANOS = MILLISECONDS.toNanos(Timeouts.OUTAGE_MS);
  private static final long PROBE_TIMEOUT_NANOS = MILLISECONDS.toNanos(Timeouts.HANDSHAKE_MS);

  /** The longest time between pings of the standbys. It also spreads their handshakes. */
  private static final long STANDBY_INTERVAL_NANOS = MILLISECONDS.toNanos(Timeouts.IDLE_MS / 2);

  /** Receives the events of the leader connection. */
  interface Listener {
    /** Reports that the connection ended; requests sent on it get no reply. */
    void handleDisconnected();

    /** Reports a frame from the leader. The first one of a connection makes it available. */
    void handleReplies(ReplyBatch replies);
  }

  private final int groupId;
  private final ClientConfig config;
  private final ClientEnvironment environment;
  private final ClusterView view;
  private final Listener listener;
  private final List<Link> probes = new ArrayList<>();
  private final Set<ServerAddress> addressesOfRound = new HashSet<>();

  /** When each node's connection last ended without any answer during this search. */
  private final Map<ServerAddress, Long> failureTimesNanos = new HashMap<>();

  private @Nullable Link leader;
  private long leaderTerm;
  private int presumedLeaderNodeId = ClusterView.NO_NODE;
  private boolean isPingOutstanding;
  private int unansweredTickCount;
  private int roundCount;
  private long searchStartNanos;
  private long nextRoundNanos;
  private long nextStandbyRoundNanos;
  private boolean hasProbeFailed;
  private String lastFailure = "no reply";

  /** Ordered by term, then index: a forced recovery raises the term and can lower the index. */
  private LogPosition witnessedPosition = LogPosition.getDefaultInstance();

  LeaderTracker(
      int groupId,
      ClientConfig config,
      ClientEnvironment environment,
      ClusterView view,
      Listener listener) {
    this.groupId = groupId;
    this.config = config;
    this.environment = environment;
    this.view = view;
    this.listener = listener;
  }

  /** Returns whether a leader is connected and not suspected. */
  boolean isAvailable() {
    return leader != null && unansweredTickCount < PING_TIMEOUT_TICKS;
  }

  /** Returns whether the group seems to have no leader, as opposed to not being connected yet. */
  boolean isFailing(long nowNanos) {
    return leader != null
        ? !isAvailable()
        : (hasProbeFailed || (roundCount > 0 && nowNanos - searchStartNanos >= SILENCE_NANOS))
            && !isAnyProbeDelayed();
  }

  /** Returns the last node that led or was named as leader, or {@link ClusterView#NO_NODE}. */
  int getPresumedLeaderNodeId() {
    return presumedLeaderNodeId == ClusterView.NO_NODE
        ? view.getLeaderNodeId(groupId)
        : presumedLeaderNodeId;
  }

  String describeState() {
    return leader == null ? "no leader (" + lastFailure + ")" : "leader " + leader;
  }

  /** Sends a frame on the leader connection, which must exist. */
  void send(ByteBuffer requests) {
    if (leader == null) {
      throw new IllegalStateException("Group " + groupId + " has no leader connection");
    }
    leader.connection.send(requests);
  }

  /** Records a term from a database. A leader of a lower term is told through a new Hello. */
  void witnessTerm(long term) {
    if (witnessPosition(LogPosition.newBuilder().setTerm(term).build())) {
      disconnect();
    }
  }

  /** Returns the time since the leader's last frame, or 0 if no leader is connected. */
  long measureSilenceNanos(long nowNanos) {
    return leader == null ? 0 : nowNanos - leader.activeNanos;
  }

  /** Pings the connected leader, unless an earlier ping is unanswered. */
  void sendPing() {
    if (!isPingOutstanding) {
      isPingOutstanding = true;
      send(createPing());
    }
  }

  void tick(long nowNanos) {
    if (isPingOutstanding && unansweredTickCount < PING_TIMEOUT_TICKS) {
      unansweredTickCount++;
    }
    if (leader != null && !isAvailable()) {
      view.suspectAddress(leader.address, nowNanos);
    }
    if (roundCount > 0) {
      preferPresumedLeader();
    }
    for (int index = probes.size() - 1; index >= 0; index--) {
      probes.get(index).checkTimeouts(nowNanos);
    }
    // A search whose next round is this overdue has no caller, and its results are stale.
    if (roundCount > 0 && nowNanos - nextRoundNanos >= PROBE_TIMEOUT_NANOS) {
      disconnect();
      presumedLeaderNodeId = ClusterView.NO_NODE;
    }
    if (leader != null && isAvailable() && nowNanos >= nextStandbyRoundNanos) {
      pingStandbys(leader, nowNanos);
    }
  }

  /** Starts a round of probes if no leader is available and the backoff has elapsed. */
  void searchForLeader(long nowNanos) {
    if (isAvailable() || nowNanos < nextRoundNanos || isAwaitingPresumedLeader(nowNanos)) {
      return;
    }
    if (++roundCount == 1) {
      searchStartNanos = nowNanos;
      failureTimesNanos.clear();
    }
    nextRoundNanos = nowNanos + computeBackoffNanos(nowNanos);
    addressesOfRound.clear();
    ServerAddress presumedLeader = view.findAddress(getPresumedLeaderNodeId());
    if (roundCount == 1 && leader == null && presumedLeader != null) {
      startProbe(presumedLeader, nowNanos);
      return;
    }
    List<ServerAddress> addresses = new ArrayList<>(view.listReplicaAddresses(groupId));
    if (nowNanos - searchStartNanos >= SILENCE_NANOS) {
      addresses.add(view.getAnyAddress(environment.nextRandomLong()));
    }
    for (ServerAddress address : addresses) {
      if (address.equals(presumedLeader) || hasStandby(address) || !isAnyProbeDelayed()) {
        startProbe(address, nowNanos);
      }
    }
  }

  /**
   * Opens or pings the standbys within {@link Timeouts#PROBE_MS}. A replaced leader with a
   * congested link is never silent, and its redirect waits behind its earlier replies.
   */
  void searchForSuccessor(long nowNanos) {
    nextStandbyRoundNanos =
        Math.min(nextStandbyRoundNanos, nowNanos + MILLISECONDS.toNanos(Timeouts.PROBE_MS));
  }

  /** Closes all connections. The next {@link #searchForLeader} starts without a backoff. */
  void disconnect() {
    closeLeader();
    endSearch();
  }

  /** A ping is a batch without requests, whose encoding is empty. */
  private static ByteBuffer createPing() {
    return ByteBuffer.allocate(0);
  }

  /** Keeps exactly one direct connection to each replica. */
  private void pingStandbys(Link leaderLink, long nowNanos) {
    nextStandbyRoundNanos = nowNanos + addJitter(STANDBY_INTERVAL_NANOS);
    List<ServerAddress> followers = new ArrayList<>(view.listReplicaAddresses(groupId));
    if (leaderLink.relayAddress == null) {
      followers.remove(leaderLink.address);
    }
    for (Link probe : List.copyOf(probes)) {
      if (!followers.remove(probe.address)) {
        probe.closeProbe();
      } else if (probe.isRedirected) {
        probe.repeatPing(nowNanos);
      }
    }
    followers.forEach(address -> probes.add(new Link(address, nowNanos)));
  }

  private boolean isAnyProbeDelayed() {
    return probes.stream().anyMatch(probe -> probe.connection.isDelayedByOtherHandshakes());
  }

  private boolean hasStandby(ServerAddress address) {
    return probes.stream().anyMatch(probe -> probe.isRedirected && probe.address.equals(address));
  }

  /** A restarted cluster returns to its previous leaders, so one handshake usually suffices. */
  private void preferPresumedLeader() {
    ServerAddress address = view.findAddress(getPresumedLeaderNodeId());
    if (address != null
        && listHandshakes(address).stream()
            .anyMatch(probe -> probe.connection.isDelayedByOtherHandshakes())) {
      closeDelayedProbes(address);
    }
  }

  /** Leaves the handshakes of a busy node to the clients that still have no leader. */
  private void closeDelayedProbes(@Nullable ServerAddress retainedAddress) {
    for (Link probe : List.copyOf(probes)) {
      if (!probe.address.equals(retainedAddress) && probe.connection.isDelayedByOtherHandshakes()) {
        probe.closeProbe();
      }
    }
  }

  private boolean isAwaitingPresumedLeader(long nowNanos) {
    return roundCount == 1
        && leader == null
        && nowNanos - searchStartNanos < SILENCE_NANOS
        && view.isReachable(getPresumedLeaderNodeId(), nowNanos)
        && probes.stream().anyMatch(probe -> !probe.isRedirected);
  }

  /** Returns whether {@code position} is the highest so far. */
  private boolean witnessPosition(LogPosition position) {
    boolean isHighest =
        position.getTerm() == witnessedPosition.getTerm()
            ? position.getIndex() > witnessedPosition.getIndex()
            : position.getTerm() > witnessedPosition.getTerm();
    if (isHighest) {
      witnessedPosition = position;
    }
    return isHighest;
  }

  private long computeBackoffNanos(long nowNanos) {
    boolean areAllDown =
        nowNanos - searchStartNanos >= OUTAGE_NANOS
            && probes.stream().noneMatch(probe -> probe.isRedirected);
    int limitMs =
        areAllDown ? Timeouts.SILENCE_MS : roundCount == 1 ? Timeouts.RETRY_MS : Timeouts.PROBE_MS;
    return addJitter(MILLISECONDS.toNanos(limitMs));
  }

  private long addJitter(long limitNanos) {
    return limitNanos - Math.floorMod(environment.nextRandomLong(), limitNanos / 2);
  }

  private void startProbe(ServerAddress address, long nowNanos) {
    if (!addressesOfRound.add(address)) {
      return;
    }
    for (Link probe : probes) {
      if (probe.isRedirected && probe.address.equals(address)) {
        probe.repeatPing(nowNanos);
        return;
      }
    }
    boolean isRedundant =
        (leader != null && leader.isRecentLinkTo(address, nowNanos))
            || probes.stream().anyMatch(probe -> probe.isRecentLinkTo(address, nowNanos));
    // More handshakes would only slow a busy node further.
    if (!isRedundant && listHandshakes(address).size() < 2) {
      probes.add(new Link(address, nowNanos));
    }
  }

  private void startTunnelIfNeeded(
      Link relay, int leaderNodeId, ServerAddress address, long nowNanos) {
    boolean isSilent =
        leader != null
            && leader.address.equals(address)
            && measureSilenceNanos(nowNanos) >= OUTAGE_NANOS;
    // An earlier failure may only show that the node was down.
    boolean isUnreachable = failureTimesNanos.getOrDefault(address, -1L) >= relay.leaderNamedNanos;
    if (roundCount == 0
        || nowNanos - searchStartNanos < FAILOVER_NANOS // A follower may name a failed leader.
        || nowNanos < relay.nextTunnelNanos
        || !(isSilent || isUnreachable)
        || relay.address.equals(address)
        || probes.stream().anyMatch(probe -> relay.address.equals(probe.relayAddress))) {
      return;
    }
    relay.nextTunnelNanos = nowNanos + FAILOVER_NANOS;
    Hello hello =
        Discovery.createHello(config, Hello.Purpose.TUNNEL)
            .setClusterId(view.getClusterId())
            .setNodeId(leaderNodeId)
            .build();
    probes.add(new Link(address, new TunnelRoute(relay.address, hello), nowNanos));
  }

  /** Returns the direct probes that await a Welcome from {@code address}, oldest first. */
  private List<Link> listHandshakes(ServerAddress address) {
    return probes.stream()
        .filter(probe -> probe.nodeId == ClusterView.NO_NODE && probe.isDirectLinkTo(address))
        .toList();
  }

  /** Keeps only the probes that can be standbys of a connected leader. */
  private void endSearch() {
    closeDelayedProbes(/* retainedAddress= */ null);
    for (Link probe : List.copyOf(probes)) {
      if (leader == null || probe.relayAddress != null || probe.address.equals(leader.address)) {
        probe.closeProbe();
      }
    }
    addressesOfRound.clear();
    roundCount = 0;
    nextRoundNanos = 0;
    hasProbeFailed = false;
  }

  private void closeLeader() {
    if (leader != null) {
      leader.connection.close();
      leader = null;
      isPingOutstanding = false;
      unansweredTickCount = 0;
      listener.handleDisconnected();
    }
  }

  /** A probe or the leader connection. */
  private final class Link implements Connection.Listener {
    private final ServerAddress address;
    private final @Nullable ServerAddress relayAddress;
    private final Connection connection;
    private final LogPosition helloPosition = witnessedPosition;
    private int nodeId;
    private int namedLeaderNodeId;
    private long leaderNamedNanos;
    private long nextTunnelNanos;

    /** Whether the probe's last ping was answered with a redirect. */
    private boolean isRedirected;

    /** When the probe started or repeated its ping, or when the leader last sent a frame. */
    private long activeNanos;

    Link(ServerAddress address, long nowNanos) {
      this(address, null, nowNanos);
    }

    Link(ServerAddress address, @Nullable TunnelRoute route, long nowNanos) {
      this.address = address;
      relayAddress = route == null ? null : route.relayAddress();
      activeNanos = nowNanos;
      Hello hello =
          Discovery.createHello(config, Hello.Purpose.CLIENT)
              .setClusterId(view.getClusterId())
              .setGroupId(groupId)
              .setWitnessedPosition(witnessedPosition)
              .build();
      connection =
          route == null
              ? environment.connect(address, hello, this)
              : environment.connectThroughTunnel(route, address, hello, this);
    }

    @Override
    public String toString() {
      return relayAddress == null ? address.toString() : address + " through " + relayAddress;
    }

    boolean isDirectLinkTo(ServerAddress target) {
      return relayAddress == null && address.equals(target);
    }

    /** A connection can be half-open while its node is healthy, so an old one gets a second. */
    boolean isRecentLinkTo(ServerAddress target, long nowNanos) {
      return isDirectLinkTo(target) && nowNanos - activeNanos < OUTAGE_NANOS;
    }

    void repeatPing(long nowNanos) {
      isRedirected = false;
      activeNanos = nowNanos;
      connection.send(createPing());
    }

    void checkTimeouts(long nowNanos) {
      if (connection.isDelayedByOtherHandshakes()) {
        activeNanos = nowNanos;
      }
      if (!isRedirected && nowNanos - activeNanos >= SILENCE_NANOS) {
        view.suspectAddress(address, nowNanos);
        // The oldest handshake is nearest to completion, however slow the node is.
        boolean isOldestHandshake = listHandshakes(address).indexOf(this) == 0;
        if (nowNanos - activeNanos
            >= (isOldestHandshake ? STANDBY_INTERVAL_NANOS : PROBE_TIMEOUT_NANOS)) {
          handleClosed("no reply");
        }
      }
    }

    void closeProbe() {
      probes.remove(this);
      connection.close();
    }

    /** A leader must see the evidence of a lost log before it serves, and the Hello may be old. */
    private void updateWitnessedPosition() {
      if (!witnessedPosition.equals(helloPosition)) {
        var update = RequestBatch.newBuilder().setWitnessedPosition(witnessedPosition).build();
        connection.send(ByteBuffer.wrap(update.toByteArray()));
      }
    }

    @Override
    public void handleWelcome(Welcome welcome) {
      if (welcome.getRefusal().isEmpty()) {
        nodeId = welcome.getNodeId();
        view.clearSuspicion(address);
        view.updateTopology(welcome.getTopology());
        connection.send(createPing());
      } else {
        handleClosed("refused: " + welcome.getRefusal());
      }
      failureTimesNanos.remove(address);
    }

    @Override
    public void handleReplies(ReplyBatch replies) {
      if (replies.hasRedirect()) {
        if (equals(leader)) {
          listener.handleReplies(replies);
        }
        followRedirect(replies.getRedirect());
        return;
      }
      LogPosition position = replies.getPosition();
      if (!equals(leader)) {
        boolean replacesTunnel =
            leader != null && leader.relayAddress != null && relayAddress == null;
        if (isAvailable() && position.getTerm() == leaderTerm && !replacesTunnel) {
          closeProbe();
          return;
        }
        if (leader != null && position.getTerm() < leaderTerm) {
          handleClosed("leader of the earlier term " + position.getTerm());
          return;
        }
        probes.remove(this);
        closeLeader();
        updateWitnessedPosition();
        leader = this;
        endSearch();
        leaderTerm = position.getTerm();
        presumedLeaderNodeId = nodeId;
        nextStandbyRoundNanos = environment.getTimeNanos() + addJitter(STANDBY_INTERVAL_NANOS);
        LOGGER.debug("Group {} is led by {} in term {}", groupId, address, leaderTerm);
        if (relayAddress != null) {
          LOGGER.warn(
              "Group {} has no direct connection to its leader, and uses {}", groupId, this);
        }
      }
      if (roundCount > 0) {
        endSearch();
      }
      activeNanos = environment.getTimeNanos();
      isPingOutstanding = false;
      unansweredTickCount = 0;
      witnessPosition(position);
      listener.handleReplies(replies);
    }

    @Override
    public void handleClosed(String reason) {
      lastFailure = this + ": " + reason;
      LOGGER.debug("Connection for group {} ended: {}", groupId, lastFailure);
      hasProbeFailed |= roundCount > 0 && !equals(leader);
      if (nodeId == ClusterView.NO_NODE) {
        view.suspectAddress(address, environment.getTimeNanos());
        failureTimesNanos.put(address, environment.getTimeNanos());
      }
      if (equals(leader)) {
        closeLeader();
      } else {
        closeProbe();
      }
    }

    private void followRedirect(Redirect redirect) {
      view.updateTopology(redirect.getTopology());
      if (equals(leader)) {
        closeLeader();
      } else if (relayAddress != null) {
        closeProbe();
        return;
      } else {
        isRedirected = true;
        if (namedLeaderNodeId != redirect.getLeaderNodeId()) {
          namedLeaderNodeId = redirect.getLeaderNodeId();
          leaderNamedNanos = environment.getTimeNanos();
        }
        if (roundCount == 0) {
          return; // No search is under way.
        }
      }
      ServerAddress target = view.findAddress(redirect.getLeaderNodeId());
      if (target == null) {
        lastFailure = address + ": the replica knows no leader";
        hasProbeFailed = true;
        return;
      }
      if (leader == null) {
        presumedLeaderNodeId = redirect.getLeaderNodeId();
      }
      startProbe(target, environment.getTimeNanos());
      startTunnelIfNeeded(this, redirect.getLeaderNodeId(), target, environment.getTimeNanos());
    }
  }
}
