package dev.quorate.raft;

import dev.quorate.raft.message.Acknowledgement;
import dev.quorate.raft.message.LogPosition;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;

/**
 * What each member has confirmed as durable. The leader collects it, every replica stores it, and
 * every message tells its recipient what is remembered of it. That exposes a disk that was restored
 * below the file system, where storage notices nothing.
 */
final class AcknowledgementTable {
  private final Int2ObjectMap<Acknowledgement> acknowledgements = new Int2ObjectArrayMap<>();

  Acknowledgement getAcknowledgement(int nodeId) {
    return acknowledgements.getOrDefault(nodeId, Acknowledgement.NONE);
  }

  List<Acknowledgement> getAcknowledgements() {
    return List.copyOf(acknowledgements.values());
  }

  /** Keeps the stronger evidence. Of two incarnations, the later one has more committed entries. */
  void mergeAcknowledgement(Acknowledgement update) {
    Acknowledgement known = getAcknowledgement(update.nodeId());
    if (known.incarnation() == update.incarnation()) {
      Acknowledgement later =
          getPosition(update).compareTo(getPosition(known)) > 0 ? update : known;
      long committedIndex = Math.max(known.committedIndex(), update.committedIndex());
      acknowledgements.put(
          update.nodeId(),
          new Acknowledgement(
              later.nodeId(), later.incarnation(), later.term(), later.index(), committedIndex));
    } else if (update.committedIndex() >= known.committedIndex()) {
      acknowledgements.put(update.nodeId(), update);
    }
  }

  void retainMembers(Membership membership) {
    acknowledgements.values().removeIf(each -> membership.findMember(each.nodeId()).isEmpty());
  }

  void clear() {
    acknowledgements.clear();
  }

  private static LogPosition getPosition(Acknowledgement acknowledgement) {
    return new LogPosition(acknowledgement.term(), acknowledgement.index());
  }
}
