package dev.quorate.jdbc.internal.undo;

/**
 * A value that changes with every undo that a database server applies. An undo turns its records
 * into barriers, and a new checkpoint precedes the deletion of a barrier (V9).
 */
public record UndoEpoch(long checkpoint, long barrierCount, long barrierChecksum) {}
