package dev.quorate.server.config;

import java.nio.file.Path;

/**
 * The PEM files of one party to mutual TLS.
 *
 * @param caFile the certificates of the authorities that it trusts
 * @param certificateFile its certificate, followed by any intermediate certificates
 * @param keyFile its unencrypted private key
 */
public record TlsConfig(Path caFile, Path certificateFile, Path keyFile) {
  TlsConfig resolveAgainst(Path directory) {
    return new TlsConfig(
        directory.resolve(caFile), directory.resolve(certificateFile), directory.resolve(keyFile));
  }
}
