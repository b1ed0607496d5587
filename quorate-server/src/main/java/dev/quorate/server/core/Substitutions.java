package dev.quorate.server.core;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.quorate.raft.Member;
import dev.quorate.server.wire.Substitution;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reads what the automatic repair stores in the metadata of a group's members. */
public final class Substitutions {
  private Substitutions() {}

  /** Returns the default instance for a founder, and for a member that an operator has added. */
  public static Substitution readSubstitution(Member member) {
    try {
      return Substitution.parseFrom(member.metadata());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(
          "The metadata of member " + member.nodeId() + " is no Substitution", e);
    }
  }

  /** Returns the substitutions by node id. */
  static Map<Integer, Substitution> listSubstitutions(List<Member> members) {
    Map<Integer, Substitution> substitutions = new TreeMap<>();
    for (Member member : members) {
      if (!member.metadata().isEmpty()) {
        substitutions.put(member.nodeId(), readSubstitution(member));
      }
    }
    return substitutions;
  }
}
