package dev.quorate.spring;

import dev.quorate.client.tcc.TccAction;
import dev.quorate.client.tcc.TccParticipant;

/** An action whose try runs a test's code. */
class CallbackAction implements TccAction<String, String> {
  private Runnable tryCallback;

  void runInTry(TccParticipant participant, Runnable callback) {
    tryCallback = callback;
    participant.executeTry(this, "request");
  }

  @Override
  public String getName() {
    return "callback";
  }

  @Override
  public String executeTry(String idempotencyKey, String request) {
    tryCallback.run();
    return request;
  }

  @Override
  public void confirm(String idempotencyKey, String request, String result) {}

  @Override
  public void cancel(String idempotencyKey, String request, String result) {}
}
