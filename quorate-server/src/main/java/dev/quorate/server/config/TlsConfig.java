package dev.quorate.server.config;

import java.nio.file.Path;

/**
 * The PEM files of one party to mutual TLS.
 *
 * @param caCertificateFile the certificates of the authorities that it trusts
 * @param certificateFile its certificate, followed by any intermediate certificates
 * @param privateKeyFile its unencrypted private key
 */
public record TlsConfig(Path caCertificateFile, Path certificateFile, Path privateKeyFile) {
  TlsConfig resolveAgainst(Path directory) {
    return new TlsConfig(
        directory.resolve(caCertificateFile),
        directory.resolve(certificateFile),
        directory.resolve(privateKeyFile));
  }
}
