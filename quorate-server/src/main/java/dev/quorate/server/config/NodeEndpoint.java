package dev.quorate.server.config;

import org.jspecify.annotations.Nullable;

/** A node's id, the address at which others reach it, and its availability zone. */
public record NodeEndpoint(int id, Address address, @Nullable String zone) {
  public static final int MAX_ID = 65_535;

  public NodeEndpoint {
    Settings.requireInRange("id", id, 1, MAX_ID);
    Settings.require(zone == null || !zone.isBlank(), "zone must not be blank");
  }

  public NodeEndpoint(int id, Address address) {
    this(id, address, null);
  }
}
