package dev.quorate.client.internal.netty;

import dev.quorate.client.ClientConfig;
import dev.quorate.protocol.KeyPairs;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;

/** Extends {@link SslContext} only for its protected PEM readers. */
abstract class KeyPairCheck extends SslContext {
  private KeyPairCheck() {}

  static X509Certificate[] readCertificates(Path file) throws CertificateException {
    return toX509Certificates(file.toFile());
  }

  /**
   * Throws {@link IllegalArgumentException} unless the key fits a certificate that is valid now.
   */
  static void verifyKeyPair(ClientConfig.Tls files) {
    try {
      X509Certificate certificate = readCertificates(files.certificateFile())[0];
      certificate.checkValidity();
      // The JDK cannot sign with a key that Bouncy Castle has parsed for Netty.
      byte[] encodedKey = toPrivateKey(files.privateKeyFile().toFile(), null).getEncoded();
      PrivateKey key =
          KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
              .generatePrivate(new PKCS8EncodedKeySpec(encodedKey));
      if (!KeyPairs.isKeyOf(certificate, key)) {
        throw new IllegalArgumentException(
            files.privateKeyFile() + " is not the key of " + files.certificateFile());
      }
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException("The TLS files " + files + " are not usable: " + e, e);
    }
  }
}
