package dev.quorate.jdbc.outbox;

/** Receives the events of one destination. Several threads call it, each for other keys. */
@FunctionalInterface
public interface OutboxListener {
  /** The event is deleted if this method returns, and is delivered again if it throws. */
  void handleEvent(OutboxEvent event) throws Exception;
}
