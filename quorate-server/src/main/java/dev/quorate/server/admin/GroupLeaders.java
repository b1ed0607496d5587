package dev.quorate.server.admin;

import java.io.IOException;
import java.util.function.Predicate;

/** The leaders that a command calls, through sockets or in the simulator. */
public interface GroupLeaders {
  int getGroupCount() throws IOException;

  /** Returns the number of groups by which names and business keys are assigned. */
  int getFoundingGroupCount() throws IOException;

  ClusterFormat getFormat() throws IOException;

  boolean hasLeader(int groupId) throws IOException;

  /** Repeats the idempotent {@code request} until its result satisfies {@code isFinal}. */
  <R> R callLeader(int groupId, AdminRequest request, Class<R> resultType, Predicate<R> isFinal)
      throws IOException;

  default <R> R callLeader(AdminRequest.ToLeader request, Class<R> resultType) throws IOException {
    return callLeader(request.groupId(), request, resultType, result -> true);
  }
}
