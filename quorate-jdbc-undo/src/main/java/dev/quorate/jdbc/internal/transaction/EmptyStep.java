package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.capture.Capture;

/** The current step of a runner that only confirms or repeats the earlier ones. */
record EmptyStep(Access access) implements Step {
  @Override
  public Access getAccess() {
    return access;
  }

  @Override
  public void execute(Capture capture) {}

  @Override
  public boolean replay(Capture capture) {
    return true;
  }
}
