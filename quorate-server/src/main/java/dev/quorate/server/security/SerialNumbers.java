package dev.quorate.server.security;

import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;

/** The text form of the serial numbers by which certificates are revoked. */
public final class SerialNumbers {
  private SerialNumbers() {}

  public static String formatNumber(X509Certificate certificate) {
    return certificate.getSerialNumber().toString(16);
  }

  /** Returns the serial number of the first certificate in {@code pemFile}. */
  public static String readNumber(Path pemFile) throws IOException {
    return formatNumber(PemFiles.readCertificates(pemFile).getFirst());
  }
}
