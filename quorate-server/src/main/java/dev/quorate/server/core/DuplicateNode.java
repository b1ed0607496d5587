package dev.quorate.server.core;

/** A second process with the id {@code nodeId}, which advertises {@code refusedAddress}. */
public record DuplicateNode(int nodeId, String refusedAddress) {}
