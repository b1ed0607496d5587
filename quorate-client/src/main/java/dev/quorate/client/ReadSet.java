package dev.quorate.client;

import java.util.Collection;
import java.util.List;

/**
 * The keys of one or more reads, which get one {@link ReadStatus}.
 *
 * @param position {@link Resource#getReadPosition} from before the database took the snapshot of
 *     the earliest of the reads (V4)
 */
public record ReadSet(long position, Collection<ReadKey> keys) {
  public ReadSet {
    keys = List.copyOf(keys);
  }
}
