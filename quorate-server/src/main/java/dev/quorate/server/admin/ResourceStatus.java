package dev.quorate.server.admin;

/**
 * The state of one database in its resource group.
 *
 * @param backlogCount decided branches that await phase two
 * @param conflictCount transactions that are parked until an operator resolves them
 */
public record ResourceStatus(String name, long backlogCount, long lockCount, long conflictCount) {}
