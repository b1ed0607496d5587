package dev.quorate.server.security;

import dev.quorate.protocol.KeyPairs;
import dev.quorate.server.config.TlsConfig;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * A cluster's own certificate authority, kept in one directory as {@code ca.pem} and {@code
 * ca.key}. Each certificate that it issues goes to the same directory as {@code NAME.pem} and
 * {@code NAME.key}. Every key is a fresh P-256 key.
 */
public final class CertificateAuthority {
  /** A compile-time constant, because loading this class verifies a signed jar for 0.2 s. */
  public static final int DEFAULT_VALIDITY_DAYS = 825;

  public static final Duration DEFAULT_VALIDITY = Duration.ofDays(DEFAULT_VALIDITY_DAYS);

  private static final String AUTHORITY_NAME = "ca";
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(7_300);
  private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);
  private static final int SERIAL_NUMBER_BITS = 127;
  private static final Pattern VALID_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Path directory;
  private final X509Certificate certificate;
  private final PrivateKey key;

  private CertificateAuthority(Path directory, X509Certificate certificate, PrivateKey key) {
    this.directory = directory;
    this.certificate = certificate;
    this.key = key;
  }

  /** Creates an authority in {@code directory}. It never overwrites an existing one. */
  public static CertificateAuthority create(Path directory) throws IOException {
    TlsConfig files = locateFiles(directory, AUTHORITY_NAME);
    if (Files.exists(files.privateKeyFile()) || Files.exists(files.certificateFile())) {
      throw new FileAlreadyExistsException(
          directory.toString(), null, "it already contains a certificate authority");
    }
    try {
      KeyPair keys = generateKeys();
      X500Principal subject = new X500Principal("CN=Quorate authority " + UUID.randomUUID());
      X509v3CertificateBuilder builder =
          startCertificate(subject, subject, keys.getPublic(), AUTHORITY_VALIDITY)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      PemFiles.writePrivateKey(keys.getPrivate(), files.privateKeyFile());
      PemFiles.writeCertificate(
          signCertificate(builder, keys.getPrivate()), files.certificateFile());
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("Cannot create a certificate authority in " + directory, e);
    }
    return load(directory);
  }

  /** Opens the authority of {@code directory/ca.key}, which may be any in {@code ca.pem}. */
  public static CertificateAuthority load(Path directory) throws IOException {
    TlsConfig files = locateFiles(directory, AUTHORITY_NAME);
    PrivateKey key = PemFiles.readPrivateKey(files.privateKeyFile());
    try {
      for (X509Certificate certificate : PemFiles.readCertificates(files.certificateFile())) {
        if (KeyPairs.isKeyOf(certificate, key)) {
          return new CertificateAuthority(directory, certificate, key);
        }
      }
    } catch (GeneralSecurityException e) {
      throw new IOException(files.privateKeyFile() + " is not usable: " + e, e);
    }
    throw new IOException(
        files.privateKeyFile()
            + " is not the key of an authority in "
            + files.certificateFile()
            + "; after a rotation, replace it too");
  }

  /** Issues {@code node-ID}, valid for the {@code hosts} by which others reach the node. */
  public TlsConfig issueNodeCertificate(int nodeId, List<String> hosts) throws IOException {
    return issueCertificate("node-" + nodeId, new Identity.Node(nodeId), hosts, DEFAULT_VALIDITY);
  }

  public TlsConfig issueOperatorCertificate(String name) throws IOException {
    return issueCertificate(name, new Identity.Operator(), List.of(), DEFAULT_VALIDITY);
  }

  /** Issues a certificate for resources that match a pattern: a name, or a prefix and {@code *}. */
  public TlsConfig issueServiceCertificate(String name, List<String> resourcePatterns)
      throws IOException {
    return issueCertificate(
        name, new Identity.Service(resourcePatterns), List.of(), DEFAULT_VALIDITY);
  }

  /** Writes a new key and certificate under {@code name}, replacing those issued before. */
  public TlsConfig issueCertificate(
      String name, Identity identity, List<String> hosts, Duration validity) throws IOException {
    if (!VALID_NAME.matcher(name).matches() || name.equalsIgnoreCase(AUTHORITY_NAME)) {
      throw new IllegalArgumentException(
          "A certificate name has 1 to 64 ASCII letters, digits, '.', '_' and '-', starts with a"
              + " letter or digit, and is not \"ca\"");
    }
    KeyPurposeId[] purposes =
        identity instanceof Identity.Node
            ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth}
            : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
    TlsConfig files = locateFiles(directory, name);
    try {
      KeyPair keys = generateKeys();
      X500Principal subject = new X500Principal("CN=" + name);
      X509v3CertificateBuilder builder =
          startCertificate(
                  certificate.getSubjectX500Principal(), subject, keys.getPublic(), validity)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(Extension.subjectAlternativeName, false, listNames(identity, hosts))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(certificate.getPublicKey()));
      X509Certificate issued = signCertificate(builder, key);
      issued.verify(certificate.getPublicKey());
      PemFiles.writePrivateKey(keys.getPrivate(), files.privateKeyFile());
      PemFiles.writeCertificate(issued, files.certificateFile());
      return files;
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("Cannot issue " + files.certificateFile() + ": " + e, e);
    }
  }

  /** Returns whether {@code directory} holds an authority's private key. */
  public static boolean existsIn(Path directory) {
    return Files.exists(locateFiles(directory, AUTHORITY_NAME).privateKeyFile());
  }

  /** Returns where an authority in {@code directory} writes the files of {@code name}. */
  public static TlsConfig locateFiles(Path directory, String name) {
    return new TlsConfig(
        directory.resolve(AUTHORITY_NAME + ".pem"),
        directory.resolve(name + ".pem"),
        directory.resolve(name + ".key"));
  }

  private static GeneralNames listNames(Identity identity, List<String> hosts) {
    List<GeneralName> names = new ArrayList<>();
    for (String uri : identity.toUris()) {
      names.add(new GeneralName(GeneralName.uniformResourceIdentifier, uri));
    }
    for (String host : hosts) {
      int tag = IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName;
      names.add(new GeneralName(tag, host));
    }
    return new GeneralNames(names.toArray(GeneralName[]::new));
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder startCertificate(
      X500Principal issuer, X500Principal subject, PublicKey publicKey, Duration validity)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_NUMBER_BITS, RANDOM).add(BigInteger.ONE),
            Date.from(now.minus(MAX_CLOCK_SKEW)),
            Date.from(now.plus(validity)),
            subject,
            publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static X509Certificate signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
      throws GeneralSecurityException, OperatorCreationException {
    String algorithm = KeyPairs.selectSignatureAlgorithm(key);
    return new JcaX509CertificateConverter()
        .getCertificate(builder.build(new JcaContentSignerBuilder(algorithm).build(key)));
  }
}
