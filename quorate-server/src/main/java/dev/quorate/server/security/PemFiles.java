package dev.quorate.server.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;

/** Reads and writes certificates and private keys. A write replaces its file atomically. */
final class PemFiles {
  private PemFiles() {}

  static List<X509Certificate> readCertificates(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(requireFile(file))) {
      List<X509Certificate> certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (certificates.isEmpty()) {
        throw new IOException(file + " contains no PEM certificate");
      }
      return certificates;
    } catch (CertificateException e) {
      throw new IOException(file + " contains no valid PEM certificate: " + e.getMessage(), e);
    }
  }

  static PrivateKey readPrivateKey(Path file) throws IOException {
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(requireFile(file), ISO_8859_1))) {
      for (Object block = parser.readObject(); block != null; block = parser.readObject()) {
        if (block instanceof PrivateKeyInfo key) {
          return new JcaPEMKeyConverter().getPrivateKey(key);
        }
        if (block instanceof PEMKeyPair pair) {
          return new JcaPEMKeyConverter().getPrivateKey(pair.getPrivateKeyInfo());
        }
      }
    } catch (IllegalArgumentException | IllegalStateException e) {
      throw new IOException(file + " is not a valid PEM file", e);
    }
    throw new IOException(
        file + " contains no unencrypted PEM private key, or starts with a byte order mark");
  }

  static void writeCertificate(X509Certificate certificate, Path file) throws IOException {
    writeBlock(certificate, file, "rw-r--r--");
  }

  static void writePrivateKey(PrivateKey key, Path file) throws IOException {
    writeBlock(new JcaPKCS8Generator(key, null), file, "rw-------");
  }

  private static void writeBlock(Object block, Path file, String permissions) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(block);
    }
    Path directory = Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
    // Only its owner can read a temporary file, so a key is never exposed in between.
    Path temporaryFile = Files.createTempFile(directory, null, null);
    Files.writeString(
        temporaryFile, text.toString(), StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    var attributes = Files.getFileAttributeView(temporaryFile, PosixFileAttributeView.class);
    if (attributes != null) {
      attributes.setPermissions(PosixFilePermissions.fromString(permissions));
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static Path requireFile(Path file) throws NoSuchFileException {
    if (!Files.isRegularFile(file)) {
      throw new NoSuchFileException(file.toString(), null, "the PEM file does not exist");
    }
    return file;
  }
}
