package dev.quorate.raft.storage.node;

import dev.quorate.raft.storage.LogChannel;
import dev.quorate.raft.storage.NodeIdentity;
import dev.quorate.raft.storage.StorageException;
import dev.quorate.raft.storage.StorageSettings;
import dev.quorate.raft.storage.directory.DataDirectory;
import dev.quorate.raft.storage.directory.DataDirectory.StoredIdentity;
import dev.quorate.raft.storage.directory.TaskQueue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores each superseded replica as a data directory, from which an operator can recover it. */
record GroupArchive(DataDirectory directory, TaskQueue tasks) {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupArchive.class);

  /**
   * Runs both callbacks on a background thread.
   *
   * @param writer fills an empty group, whose background tasks run synchronously
   */
  void writeGroup(int groupId, Consumer<LoggedGroupStorage> writer, Runnable onDurable) {
    tasks.submitTask(
        "archive group " + groupId,
        () -> {
          Path path = findUnusedPath(groupId);
          writeDirectory(path, groupId, writer);
          LOGGER.warn("The superseded log of group {} is archived in {}", groupId, path);
          onDurable.run();
        });
  }

  private Path findUnusedPath(int groupId) throws IOException {
    for (int number = 1; ; number++) {
      Path path = directory.root().resolve("superseded").resolve("group-" + groupId + "-" + number);
      if (directory.disk().listFiles(path).isEmpty()) {
        return path;
      }
    }
  }

  private void writeDirectory(Path path, int groupId, Consumer<LoggedGroupStorage> writer)
      throws IOException {
    StoredIdentity source = directory.readIdentity();
    NodeIdentity node = new NodeIdentity(source.node().clusterId(), source.node().nodeId(), false);
    NodeStorage.format(directory.disk(), path, node, new SplittableRandom(source.logId()));
    List<StorageException> failures = new ArrayList<>();
    try (NodeStorage target =
        NodeStorage.open(
            directory.disk(),
            path,
            node.clusterId(),
            node.nodeId(),
            StorageSettings.SMALL,
            Runnable::run,
            failures::add)) {
      var metadata = directory.readMetadata();
      if (metadata.isPresent()) {
        target.writeMetadata(metadata.get());
      }
      LogChannel channel = target.createChannel(_ -> {});
      writer.accept((LoggedGroupStorage) channel.openGroup(groupId));
      channel.flush();
    }
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
  }
}
