package dev.quorate.jdbc.internal.core;

/** The inclusive bounds of a resource's checkpoint. A missing row counts as 0. */
public record CheckpointRange(String resourceName, String clusterId, long min, long max) {}
