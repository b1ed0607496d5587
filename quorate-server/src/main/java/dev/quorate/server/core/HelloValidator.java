package dev.quorate.server.core;

import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.Framing;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeEndpoint;
import java.util.Optional;

/** Checks the first frame of a connection against the node's configuration. */
public final class HelloValidator {
  private HelloValidator() {}

  /** Returns why the node refuses {@code hello}, if it does. */
  public static Optional<String> findRefusal(
      Hello hello, NodeConfig config, int requiredFormatVersion, int groupCount) {
    String clusterId = config.cluster().id();
    int minVersion =
        hello.getPurpose() == Hello.Purpose.ADMIN
            ? Framing.MIN_ADMIN_PROTOCOL_VERSION
            : Framing.PROTOCOL_VERSION;
    if (hello.getProtocolVersion() < minVersion
        || hello.getProtocolVersion() > Framing.PROTOCOL_VERSION) {
      return Optional.of(
          "The node speaks protocol version %d, not %d; see the upgrade steps in CHANGELOG.md"
              .formatted(Framing.PROTOCOL_VERSION, hello.getProtocolVersion()));
    }
    boolean mayOmitClusterId = hello.getPurpose() != Hello.Purpose.PEER;
    if (!hello.getClusterId().equals(clusterId)
        && !(mayOmitClusterId && hello.getClusterId().isEmpty())) {
      return Optional.of("The node belongs to another cluster, " + clusterId);
    }
    int maxFormatVersion = FormatVersions.decodeVersion(hello.getMaxFormatVersion());
    if (maxFormatVersion < requiredFormatVersion && hello.getPurpose() != Hello.Purpose.ADMIN) {
      return Optional.of(
          "The cluster requires format version %d, and this %s supports only version %d; upgrade it to Quorate 0.5"
              .formatted(
                  requiredFormatVersion,
                  hello.getPurpose() == Hello.Purpose.PEER ? "node" : "client",
                  maxFormatVersion));
    }
    return switch (hello.getPurpose()) {
      case DISCOVERY, ADMIN -> Optional.empty();
      case CLIENT ->
          hello.getGroupId() >= 0 && hello.getGroupId() < groupCount
              ? Optional.empty()
              : Optional.of("group_id must be below the cluster's group count, " + groupCount);
      case PEER, TUNNEL ->
          hello.getNodeId() >= 1
                  && hello.getNodeId() <= NodeEndpoint.MAX_ID
                  && hello.getNodeId() != config.nodeId()
              ? Optional.empty()
              : Optional.of("node_id " + hello.getNodeId() + " is not the id of another node");
      case PURPOSE_UNSPECIFIED, UNRECOGNIZED -> Optional.of("The connection's purpose is unknown");
    };
  }
}
