package dev.quorate.raft.message;

/**
 * What one incarnation of a replica has confirmed as durable.
 *
 * @param term a lower bound of its term
 * @param index the last index that it acknowledged in {@code term}, and must hold during that term
 * @param committedIndex an acknowledged index that is committed, which it must hold in every term
 */
public record Acknowledgement(
    int nodeId, long incarnation, long term, long index, long committedIndex) {
  /** Nothing is remembered. */
  public static final Acknowledgement NONE = new Acknowledgement(0, 0, 0, 0, 0);
}
