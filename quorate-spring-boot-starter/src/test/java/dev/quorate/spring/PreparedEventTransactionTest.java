package dev.quorate.spring;

class PreparedEventTransactionTest extends EventTransactionTest {
  @Override
  String getMode() {
    return "prepared";
  }
}
