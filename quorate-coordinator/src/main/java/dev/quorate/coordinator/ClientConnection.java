package dev.quorate.coordinator;

import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.ReplyBatch;

/** A client's connection to one group, as the node presents it. Instances compare by identity. */
public interface ClientConnection {
  /** Sends one frame. Does nothing if the connection is closed. */
  void send(ReplyBatch replies);

  /** Ends the connection, so that the client repeats its unanswered requests on another one. */
  void disconnect();

  /** Returns whether the client's credentials cover {@code resource}. */
  boolean isAuthorized(ResourceName resource);

  /** Returns a name for logs and the console. */
  String getName();
}
