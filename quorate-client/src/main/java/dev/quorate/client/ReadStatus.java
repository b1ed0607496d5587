package dev.quorate.client;

import java.util.Collections;
import java.util.List;

/**
 * The result of validating a {@link ReadSet}, in increasing severity. Its dependencies are the
 * other transactions that its keys match when the request arrives; later ones are ignored (V5).
 */
public enum ReadStatus {
  /** The read saw no write that was or will be undone. This is final. */
  VALID,
  /** A dependency still holds a key. Release the database's locks and ask again with a wait. */
  UNDECIDED,
  /**
   * An undo of a matching write completed after the position, or the position precedes the retained
   * history. Repeat the read with a new position and snapshot, compare, and validate again (V7).
   */
  STALE,
  /**
   * As STALE, and another branch of the transaction was granted keys in this resource. It may have
   * copied the undone value, so an equal repeated read proves nothing.
   */
  STALE_AFTER_OTHER_BRANCH;

  /** Returns the most severe of {@code statuses}, or VALID if there is none. */
  public static ReadStatus findMostSevere(List<ReadStatus> statuses) {
    return statuses.isEmpty() ? VALID : Collections.max(statuses);
  }
}
