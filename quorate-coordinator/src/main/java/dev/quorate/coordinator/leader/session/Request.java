package dev.quorate.coordinator.leader.session;

import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.Status;

/** The address of a reply. */
public record Request(ClientSession session, long id) {
  public void reply(Status status) {
    if (status == Status.OK) {
      session.addSuccess(id);
    } else {
      reply(Reply.newBuilder().setStatus(status));
    }
  }

  public void reply(Reply.Builder reply) {
    session.add(reply.setRequestId(id).build());
  }

  public void refuse(Status status, String detail) {
    reply(Reply.newBuilder().setStatus(status).setDetail(detail));
  }
}
