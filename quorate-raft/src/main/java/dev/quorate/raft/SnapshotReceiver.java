package dev.quorate.raft;

import dev.quorate.raft.message.MessageBody.SnapshotChunk;
import dev.quorate.raft.message.MessageBody.SnapshotResponse;
import dev.quorate.raft.storage.IncomingSnapshot;
import dev.quorate.raft.storage.SnapshotDescriptor;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Receives snapshots from the leader of one term. The last chunk has no response of its own: the
 * follower acknowledges the snapshot's index like an entry, once it is durable.
 */
final class SnapshotReceiver {
  private final ReplicaContext context;
  private final Applier applier;
  private final int leaderNodeId;
  private final LongConsumer matchListener;
  private @Nullable IncomingSnapshot file;
  private long transferId;
  private long writtenBytes;

  /** {@code matchListener} receives the index of a snapshot that the log now covers. */
  SnapshotReceiver(
      ReplicaContext context, Applier applier, int leaderNodeId, LongConsumer matchListener) {
    this.context = context;
    this.applier = applier;
    this.leaderNodeId = leaderNodeId;
    this.matchListener = matchListener;
  }

  void handleChunk(SnapshotChunk chunk) {
    SnapshotDescriptor snapshot = chunk.snapshot();
    if (chunk.transferId() < transferId) {
      return;
    }
    if (isCoveredByLog(snapshot)) {
      close();
      matchListener.accept(snapshot.index());
      return;
    }
    if (chunk.transferId() > transferId) {
      close();
      transferId = chunk.transferId();
      writtenBytes = 0;
      if (chunk.offset() == 0) {
        file = context.storage().openIncomingSnapshot(snapshot);
      }
    }
    IncomingSnapshot target = file;
    if (target != null && chunk.offset() == target.getNextOffset()) {
      target.writeChunk(chunk.data(), status -> handleWrittenChunk(target, chunk, status));
    } else {
      sendResponse();
    }
  }

  void close() {
    if (file != null) {
      file.close();
      file = null;
    }
  }

  private void handleWrittenChunk(
      IncomingSnapshot target, SnapshotChunk chunk, IncomingSnapshot.Status status) {
    switch (status) {
      case INCOMPLETE -> {
        writtenBytes = chunk.offset() + chunk.data().size();
        sendResponse();
      }
      case CORRUPT -> {
        close();
        sendResponse();
      }
      case COMPLETE -> {
        // Delayed appends may have extended the log; entries after a matching one must be kept.
        if (!isCoveredByLog(chunk.snapshot())) {
          target.install();
          context.log().resetToSnapshot(chunk.snapshot());
          applier.loadSnapshot(chunk.snapshot());
        }
        close();
        matchListener.accept(chunk.snapshot().index());
      }
    }
  }

  private boolean isCoveredByLog(SnapshotDescriptor snapshot) {
    return context.log().containsEntry(snapshot.index(), snapshot.term());
  }

  private void sendResponse() {
    context.sendMessage(leaderNodeId, new SnapshotResponse(transferId, writtenBytes, file == null));
  }
}
