package dev.quorate.server.config;

/** A node's id, and the address at which peers, clients and operators reach it. */
public record NodeEndpoint(int id, Address address) {
  public static final int MAX_ID = 65_535;

  public NodeEndpoint {
    Settings.requireInRange("id", id, 1, MAX_ID);
  }
}
