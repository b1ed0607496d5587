package dev.quorate.raft.storage.disk;

/**
 * The attributes of a file that copy tools cannot set. The device number is left out because it may
 * change at a reboot.
 *
 * @param inode the inode number; a file system may reuse it for a new file
 * @param changeTimeNs the time of the last change to the content or the attributes ({@code ctime})
 */
public record FileIdentity(long inode, long changeTimeNs) {}
