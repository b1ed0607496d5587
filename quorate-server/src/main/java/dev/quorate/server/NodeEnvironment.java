package dev.quorate.server;

import dev.quorate.raft.storage.disk.Disk;
import dev.quorate.raft.storage.disk.FileSystemDisk;
import dev.quorate.server.transport.ChannelCustomizer;

/** The disk and the sockets of a node, for a program that embeds one and wants to wrap them. */
public record NodeEnvironment(Disk disk, ChannelCustomizer channelCustomizer) {
  /** The real file system and unmodified sockets. */
  public static final NodeEnvironment SYSTEM =
      new NodeEnvironment(new FileSystemDisk(), channel -> {});

  /** Like {@link #SYSTEM}, and a file outside the data directory reveals a restored volume. */
  public static NodeEnvironment createWithWitness() {
    return new NodeEnvironment(FileSystemDisk.createWithWitness(), SYSTEM.channelCustomizer());
  }
}
