package dev.quorate.server.admin;

import dev.quorate.server.config.Address;
import java.io.IOException;

/** Sends single steps of {@link MembershipAdmin}, as an interrupted or concurrent command does. */
public final class ReplicaRequests {
  private ReplicaRequests() {}

  public static void sendRequest(AdminClient client, Address leader, AdminRequest request)
      throws IOException {
    var _ = client.sendRequest(leader, request, Object.class);
  }
}
