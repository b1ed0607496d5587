package dev.quorate.client;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientConfigTest {
  @TempDir Path directory;

  @Test
  void loadReadsEveryField() throws IOException {
    ClientConfig config =
        loadConfig(
            """
            seeds = ["a", "[::1]:9"]
            client_name = "stock"
            connect_timeout_ms = 1
            begin_timeout_ms = 2
            request_timeout_ms = 3
            lock_wait_ms = 4
            max_batch_delay_us = 5000
            max_pending_requests = 6
            [tls]
            ca_certificate_file = "ca.pem"
            certificate_file = "stock.pem"
            private_key_file = "/keys/stock.key"
            """);

    assertThat(config)
        .isEqualTo(
            ClientConfig.builder()
                .setSeeds("a:7450", "[::1]:9")
                .setClientName("stock")
                .setConnectTimeout(Duration.ofMillis(1))
                .setBeginTimeout(Duration.ofMillis(2))
                .setRequestTimeout(Duration.ofMillis(3))
                .setLockWait(Duration.ofMillis(4))
                .setMaxBatchDelay(Duration.ofMillis(5))
                .setMaxPendingRequests(6)
                .setTls(
                    new ClientConfig.Tls(
                        directory.resolve("ca.pem"),
                        directory.resolve("stock.pem"),
                        Path.of("/keys/stock.key")))
                .build());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          seed = ["a"]                        | seed: unknown field; expected one of seeds,
          tls.key = "a"                       | tls.key: unknown field
          tls.certificate_file = "a"          | tls.ca_certificate_file: required field is missing
          seeds = "a"                         | seeds: expected an array
          seeds = []                          | seeds must list at least one address
          seeds = ["a:0"]                     | port must be between 1 and 65535
          seeds = ["http://a"]                | "http://a" does not have the form
          lock_wait_ms = 0                    | lock_wait_ms: expected an integer in 1..3600000
          lock_wait_ms = 1.5                  | lock_wait_ms: expected an integer, found 1.5
          max_batch_delay_us = 50001          | max_batch_delay_us: expected an integer in 0..50000
          seeds = [                           | invalid TOML at line 1
          """)
  void loadNamesTheFileAndTheError(String content, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> loadConfig(content))
        .withMessageContainingAll("client.toml", expectedMessage);
  }

  @Test
  void loadNamesMissingFile() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ClientConfig.load(directory.resolve("absent.toml")))
        .withMessageContaining("absent.toml: the file does not exist");
  }

  @Test
  void loadAcceptsByteOrderMark() throws IOException {
    assertThat(loadConfig("\uFEFFseeds = [\"a\"]\r\n"))
        .isEqualTo(ClientConfig.builder().setSeeds("a").build());
  }

  @Test
  void loadNamesWrongEncoding() throws IOException {
    Path file = Files.writeString(directory.resolve("client.toml"), "seeds = [\"a\"]", UTF_16);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> ClientConfig.load(file))
        .withMessageEndingWith("client.toml: the file is not UTF-8 text");
  }

  private ClientConfig loadConfig(String content) throws IOException {
    return ClientConfig.load(Files.writeString(directory.resolve("client.toml"), content));
  }
}
