package dev.quorate.raft;

import com.google.protobuf.ByteString;
import dev.quorate.raft.message.MessageBody.SnapshotChunk;
import dev.quorate.raft.message.MessageBody.SnapshotResponse;
import dev.quorate.raft.storage.OutgoingSnapshot;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Sends one follower a snapshot from which the log in memory continues, saving one if needed. */
final class SnapshotSender {
  private final ReplicaContext context;
  private final Applier applier;
  private final int nodeId;
  private @Nullable OutgoingSnapshot file;
  private long transferId;
  private long sentBytes;
  private long writtenBytes;
  private long lastProgressMs;
  private boolean isReading;

  SnapshotSender(ReplicaContext context, Applier applier, int nodeId) {
    this.context = context;
    this.applier = applier;
    this.nodeId = nodeId;
  }

  /**
   * Starts or continues the transfer. The caller must keep the log's base index from advancing.
   *
   * @param round the leader's round, which serves as an increasing transfer id
   */
  void sendChunks(long round) {
    TimeoutClock clock = context.clock();
    if (file == null) {
      if (context.storage().getSnapshot().index() < context.log().getBaseIndex()) {
        applier.saveSnapshot();
        return;
      }
      file = context.storage().openOutgoingSnapshot();
      transferId = round;
      sentBytes = 0;
      writtenBytes = 0;
      lastProgressMs = clock.getNowMs();
    }
    if (clock.getElapsedMs(lastProgressMs) > context.getSettings().getProgressTimeoutMs()) {
      sentBytes = writtenBytes;
      lastProgressMs = clock.getNowMs();
    }
    if (!isReading
        && sentBytes < file.getSizeBytes()
        && sentBytes - writtenBytes < context.getSettings().maxInFlightBytes()) {
      isReading = true;
      OutgoingSnapshot source = file;
      long offset = sentBytes;
      source.readChunk(offset, data -> sendChunk(source, offset, data));
    }
  }

  void handleResponse(SnapshotResponse response) {
    if (file == null || response.transferId() != transferId) {
      return;
    }
    if (response.isAborted()) {
      close();
    } else if (response.writtenBytes() > writtenBytes) {
      writtenBytes = response.writtenBytes();
      sentBytes = Math.max(sentBytes, writtenBytes);
      lastProgressMs = context.clock().getNowMs();
    }
  }

  /** Ends the transfer. A later {@link #sendChunks} starts another. */
  void close() {
    if (file != null) {
      file.close();
      file = null;
      isReading = false;
    }
  }

  private void sendChunk(OutgoingSnapshot source, long offset, Optional<ByteString> data) {
    isReading = false;
    if (data.isEmpty()) {
      close();
    } else if (offset == sentBytes) {
      sentBytes += data.get().size();
      context.sendMessage(
          nodeId, new SnapshotChunk(transferId, source.getDescriptor(), offset, data.get()));
    }
  }
}
