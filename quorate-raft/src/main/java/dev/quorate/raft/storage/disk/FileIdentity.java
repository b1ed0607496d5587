package dev.quorate.raft.storage.disk;

/**
 * The attributes of a file that copy tools cannot set. The device number is left out because it may
 * change at a reboot.
 *
 * @param inode the inode number; a file system may reuse it for a new file
 * @param changeTimeNs the birth time of a file that was never written, which {@code chmod} and
 *     {@code chown} preserve. Otherwise, or if the file system records no birth time, its {@code
 *     ctime}.
 */
public record FileIdentity(long inode, long changeTimeNs) {}
