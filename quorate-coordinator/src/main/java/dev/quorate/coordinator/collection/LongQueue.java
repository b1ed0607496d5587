package dev.quorate.coordinator.collection;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * A queue of {@code long} values with absolute positions, at eight bytes per element. An element
 * never changes, so a copy shares the chunks.
 */
public final class LongQueue {
  private static final int CHUNK_LENGTH = 2048;

  /** A sole chunk grows, because every batch of phase two can empty a queue. */
  private static final int INITIAL_CHUNK_LENGTH = 32;

  private static final int GROWTH_FACTOR = 4;

  private final List<long[]> chunks = new ArrayList<>();

  /** The last of {@link #chunks}, or empty, and the position of its first element. */
  private long[] lastChunk = LongArrays.EMPTY_ARRAY;

  private long lastChunkPosition;
  private long firstChunkPosition;
  private long startPosition;
  private long endPosition;

  public LongQueue(long startPosition) {
    this.firstChunkPosition = startPosition;
    this.startPosition = startPosition;
    this.endPosition = startPosition;
  }

  public long getStartPosition() {
    return startPosition;
  }

  public long getEndPosition() {
    return endPosition;
  }

  public long getSize() {
    return endPosition - startPosition;
  }

  public long get(long position) {
    Objects.checkIndex(position - startPosition, getSize());
    long offset = position - firstChunkPosition;
    return chunks.get((int) (offset / CHUNK_LENGTH))[(int) (offset % CHUNK_LENGTH)];
  }

  /** Returns the first of every {@code stride} elements. */
  public LongStream streamElements(int stride) {
    return LongStream.range(0, getSize() / stride)
        .map(index -> get(startPosition + index * stride));
  }

  public void add(long element) {
    if (lastChunk.length == 0 || endPosition - lastChunkPosition == lastChunk.length) {
      addCapacity();
    }
    lastChunk[(int) (endPosition++ - lastChunkPosition)] = element;
  }

  /** Returns a copy that another thread may read, and nobody may add to. */
  public LongQueue copy() {
    LongQueue copy = new LongQueue(firstChunkPosition);
    copy.chunks.addAll(chunks);
    copy.startPosition = startPosition;
    copy.endPosition = endPosition;
    return copy;
  }

  public long estimateSizeBytes() {
    long length =
        chunks.size() == 1 ? chunks.getFirst().length : (long) chunks.size() * CHUNK_LENGTH;
    return length * Long.BYTES;
  }

  public long estimateUnusedBytes() {
    return estimateSizeBytes() - getSize() * Long.BYTES;
  }

  public void removeBefore(long position) {
    startPosition = Math.clamp(position, startPosition, endPosition);
    int emptyChunkCount = (int) ((startPosition - firstChunkPosition) / CHUNK_LENGTH);
    chunks.subList(0, emptyChunkCount).clear();
    firstChunkPosition += (long) emptyChunkCount * CHUNK_LENGTH;
    if (startPosition == endPosition) {
      chunks.clear();
      lastChunk = LongArrays.EMPTY_ARRAY;
      firstChunkPosition = startPosition;
    }
  }

  private void addCapacity() {
    if (lastChunk.length == 0 || lastChunk.length == CHUNK_LENGTH) {
      lastChunk = new long[chunks.isEmpty() ? INITIAL_CHUNK_LENGTH : CHUNK_LENGTH];
      lastChunkPosition = endPosition;
      chunks.add(lastChunk);
    } else {
      lastChunk = Arrays.copyOf(lastChunk, GROWTH_FACTOR * lastChunk.length);
      chunks.set(0, lastChunk);
    }
  }
}
