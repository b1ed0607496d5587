package dev.quorate.server.security;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import java.util.HexFormat;

/** The text form of the serial numbers by which certificates are revoked. */
public final class SerialNumbers {
  private SerialNumbers() {}

  public static String formatNumber(X509Certificate certificate) {
    return certificate.getSerialNumber().toString(16);
  }

  /**
   * Returns {@code SERIAL:DIGEST}, because a serial number is unique only for one issuer. The
   * digest omits the signature, which the holder can change into another valid one.
   */
  public static String formatRevocationId(X509Certificate certificate)
      throws GeneralSecurityException {
    byte[] digest = MessageDigest.getInstance("SHA-256").digest(certificate.getTBSCertificate());
    return formatNumber(certificate) + ":" + HexFormat.of().formatHex(digest);
  }

  /** Returns the revocation id of the first certificate in {@code pemFile}, which needs a role. */
  public static String readRevocationId(Path pemFile) throws IOException {
    X509Certificate certificate = PemFiles.readCertificates(pemFile).getFirst();
    try {
      var _ = Identity.read(certificate);
      return formatRevocationId(certificate);
    } catch (GeneralSecurityException e) {
      throw new IOException(
          pemFile + " cannot be revoked; to withdraw an authority, rotate it. " + e.getMessage(),
          e);
    }
  }

  /** Returns the role of the first certificate in {@code pemFile}. */
  public static Identity readIdentity(Path pemFile) throws IOException {
    try {
      return Identity.read(PemFiles.readCertificates(pemFile).getFirst());
    } catch (GeneralSecurityException e) {
      throw new IOException(pemFile + " has no role. " + e.getMessage(), e);
    }
  }

  /** Returns the serial number of the first certificate in {@code pemFile}. */
  public static String readNumber(Path pemFile) throws IOException {
    return formatNumber(PemFiles.readCertificates(pemFile).getFirst());
  }
}
