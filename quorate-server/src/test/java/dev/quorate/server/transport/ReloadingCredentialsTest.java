package dev.quorate.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.config.TlsConfig;
import dev.quorate.server.security.CertificateAuthority;
import dev.quorate.server.security.TlsCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReloadingCredentialsTest {
  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1", "::1", "node-1.test"})
  void renewedCertificateMustKeepTheAdvertisedHost(String host, @TempDir Path directory)
      throws IOException {
    CertificateAuthority authority = CertificateAuthority.create(directory);
    TlsConfig files = authority.issueNodeCertificate(1, List.of(host));
    ReloadingCredentials credentials = new ReloadingCredentials(files, 1, host);
    TlsCredentials original = credentials.getCurrent();

    authority.issueNodeCertificate(1, List.of("localhost"));
    credentials.reloadFiles();
    assertThat(credentials.getCurrent()).isSameAs(original);

    authority.issueNodeCertificate(1, List.of("localhost", host));
    credentials.reloadFiles();
    assertThat(credentials.getCurrent()).isNotSameAs(original);
  }
}
