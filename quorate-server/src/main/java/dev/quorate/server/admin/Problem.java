package dev.quorate.server.admin;

/**
 * A reason for which the cluster is not healthy.
 *
 * @param description may contain figures that change while the problem lasts
 * @param recoveryDescription announces the end of the problem, and identifies it
 */
public record Problem(String description, String recoveryDescription) {}
