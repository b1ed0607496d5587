package dev.quorate.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SipHashTest {
  /** The key has the bytes 0 to 15, and the message the bytes 0 to 7. */
  @Test
  void hashEqualsTheReferenceVector() {
    SipHash hash = new SipHash(0x0706050403020100L, 0x0f0e0d0c0b0a0908L);

    assertThat(hash.computeHash(0x0706050403020100L)).isEqualTo(0x93f5f5799a932462L);
  }
}
