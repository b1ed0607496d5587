package dev.quorate.spring.internal.remote;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.TransactionContext;
import java.net.URI;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.AlphaChars;
import net.jqwik.api.constraints.Chars;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParticipantHostsTest {
  private static final ParticipantHosts HOSTS =
      new ParticipantHosts(
          List.of("*.shop.test", "stock_service", "wallet:8082", "[::1]"),
          List.of("*", "mail.shop.test"));

  private final TransactionContext context = TransactionContext.forTransaction(1);

  @ParameterizedTest
  @CsvSource({
    "stock.shop.test, true",
    "user:password@STOCK.shop.test:8443, true",
    "stock_service:8081, true",
    "wallet:8082, true",
    "[::1], true",
    "[::1]:8081, true",
    "wallet:9000, false",
    "mail.shop.test, false",
    "stock.shop.test@example.test, false",
  })
  void longestPatternApplies(String authority, boolean expectedResult) {
    assertThat(HOSTS.isParticipant(context, authority)).isEqualTo(expectedResult);
  }

  @ParameterizedTest
  @CsvSource({"http://wallet/, true", "http://user:secret@wallet/, true", "https://wallet/, false"})
  void patternMatchesTheDefaultPort(URI url, boolean expectedResult) {
    ParticipantHosts hosts = new ParticipantHosts(List.of("wallet:80"), List.of("*"));

    assertThat(hosts.isParticipant(context, ParticipantHosts.getAuthority(url)))
        .isEqualTo(expectedResult);
  }

  @Property(seed = "1", tries = 200)
  void hostOfAnotherDomainIsNoParticipant(
      @ForAll @AlphaChars @Chars({'.', '-', '@'}) String infix) {
    assertThat(HOSTS.isParticipant(context, "stock.shop.test" + infix + ".example.test:443"))
        .isFalse();
  }
}
