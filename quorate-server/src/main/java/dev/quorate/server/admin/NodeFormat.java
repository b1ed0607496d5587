package dev.quorate.server.admin;

import dev.quorate.protocol.FormatVersions;
import java.util.List;

/**
 * The format versions of one node.
 *
 * @param maxVersion the highest that its release supports
 * @param requiredVersion what its binary, its peers and its clients must support
 * @param clusterVersion the highest whose switch it knows to be complete
 * @param outdatedClientNames its clients that do not support {@code maxVersion}
 */
public record NodeFormat(
    int maxVersion, int requiredVersion, int clusterVersion, List<String> outdatedClientNames) {
  /** Stands for a node of release 0.3, which reports neither versions nor clients. */
  static final NodeFormat UNREPORTED =
      new NodeFormat(FormatVersions.V3, FormatVersions.V3, FormatVersions.V3, List.of());
}
