package dev.quorate.coordinator.leader;

import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.Status;

/** The address of a reply. */
record Request(ClientSession session, long id) {
  void reply(Status status) {
    if (status == Status.OK) {
      session.addSuccess(id);
    } else {
      reply(Reply.newBuilder().setStatus(status));
    }
  }

  void reply(Reply.Builder reply) {
    session.add(reply.setRequestId(id).build());
  }

  void refuse(Status status, String detail) {
    reply(Reply.newBuilder().setStatus(status).setDetail(detail));
  }
}
