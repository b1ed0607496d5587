package dev.quorate.raft.message;

/** The term and index of a log entry, ordered as Raft orders logs by their last entries. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  @Override
  public int compareTo(LogPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }
}
