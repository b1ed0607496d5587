package dev.quorate.client;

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
          seed = ["a"]                        | unknown field 'seed'
          tls.key = "a"                       | unknown field 'tls.key'
          tls.certificate_file = "a"          | field 'tls.ca_certificate_file' must be a string
          seeds = "a"                         | field 'seeds' must be an array of strings
          seeds = []                          | seeds must list at least one address
          seeds = ["a:0"]                     | a port from 1 to 65535
          seeds = ["http://a"]                | but is 'http://a'
          lock_wait_ms = 0                    | lock_wait_ms must be 1 to 3600000 ms
          lock_wait_ms = 1.5                  | field 'lock_wait_ms' must be a 32-bit integer
          seeds = [                           | is not valid TOML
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
        .withMessageContaining("absent.toml is not readable");
  }

  private ClientConfig loadConfig(String content) throws IOException {
    return ClientConfig.load(Files.writeString(directory.resolve("client.toml"), content));
  }
}
