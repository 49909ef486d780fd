package io.ringstream.cli.access;

import io.ringstream.platform.config.ConfigFile;
import io.ringstream.platform.config.ConfigKey;
import io.ringstream.platform.config.NodeAddress;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's own certificate authority, which signs its nodes. No node needs its key. */
public final class Authority {
  private static final String CERTIFICATE = "ca.pem";
  private static final String KEY = "ca-key.pem";
  private static final String NODE_CERTIFICATE = "node.pem";
  private static final String NODE_KEY = "node-key.pem";
  private static final Duration LIFE = Duration.ofDays(20 * 365);

  /** The longest that Apple's systems accept of a server, and the console must open there. */
  private static final Duration NODE_LIFE = Duration.ofDays(824);

  /** A node whose clock is further behind than this would be cut off from the others. */
  private static final Duration CLOCK_SKEW = Duration.ofDays(60);

  private final X509CertificateHolder certificate;
  private final PrivateKey key;
  private final List<String> balancerNames;

  private Authority(X509CertificateHolder certificate, PrivateKey key, List<String> balancerNames) {
    this.certificate = certificate;
    this.key = key;
    this.balancerNames = balancerNames;
  }

  /** What clients must trust. */
  public static Path certificateIn(Path dir) {
    return dir.resolve(CERTIFICATE);
  }

  static Path keyIn(Path dir) {
    return dir.resolve(KEY);
  }

  /** The authority in that folder. If there is none, it is made. */
  public static Authority in(Path dir) throws IOException {
    try {
      if (!Files.exists(certificateIn(dir))) {
        create(dir);
      }
      byte[] key = read(dir.resolve(KEY), PrivateKeyInfo.class).getEncoded();
      return new Authority(
          read(certificateIn(dir), X509CertificateHolder.class),
          KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(key)),
          BalancerNames.read(dir));
    } catch (GeneralSecurityException | OperatorCreationException unusable) {
      throw new IOException("Cannot use the authority in " + dir, unusable);
    }
  }

  /** Gives a node a new key and certificate in the folder of its settings, and names them there. */
  public ConfigFile certify(ConfigFile settings, Path folder) throws IOException {
    return certify(settings, folder, newKeys());
  }

  ConfigFile certify(ConfigFile settings, Path folder, KeyPair keys) throws IOException {
    try {
      OwnerOnly.write(folder.resolve(NODE_KEY), pem("PRIVATE KEY", keys.getPrivate().getEncoded()));
      Files.writeString(
          folder.resolve(NODE_CERTIFICATE),
          signed(forNode(settings.config().self(), keys.getPublic()), key));
      Files.writeString(certificateIn(folder), pem("CERTIFICATE", certificate.getEncoded()));
    } catch (GeneralSecurityException | OperatorCreationException unusable) {
      throw new IOException("Cannot make a certificate in " + folder, unusable);
    }
    return settings
        .with(ConfigKey.TLS_CERTIFICATE, NODE_CERTIFICATE)
        .with(ConfigKey.TLS_KEY, NODE_KEY)
        .with(ConfigKey.TLS_CA, CERTIFICATE);
  }

  private X509v3CertificateBuilder forNode(NodeAddress node, PublicKey nodeKey)
      throws IOException, GeneralSecurityException {
    GeneralName[] names =
        Stream.concat(Stream.of(node.host()), balancerNames.stream())
            .distinct()
            .map(Authority::nameOf)
            .toArray(GeneralName[]::new);
    var purposes =
        new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    return draft(
            certificate.getSubject(),
            new X500Name("CN=Ringstream node " + node.id()),
            nodeKey,
            NODE_LIFE)
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
        .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
        .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            new JcaX509ExtensionUtils()
                .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()));
  }

  private static GeneralName nameOf(String host) {
    String bare = host.replaceAll("[\\[\\]]", "");
    return new GeneralName(
        IPAddress.isValid(bare) ? GeneralName.iPAddress : GeneralName.dNSName, bare);
  }

  private static void create(Path dir)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    KeyPair keys = newKeys();
    var name = new X500Name("CN=Ringstream authority " + UUID.randomUUID());
    X509v3CertificateBuilder own =
        draft(name, name, keys.getPublic(), LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    OwnerOnly.write(dir.resolve(KEY), pem("PRIVATE KEY", keys.getPrivate().getEncoded()));
    Files.writeString(certificateIn(dir), signed(own, keys.getPrivate()));
  }

  @SuppressWarnings("JavaUtilDate") // Bouncy Castle takes nothing else.
  private static X509v3CertificateBuilder draft(
      X500Name issuer, X500Name subject, PublicKey subjectKey, Duration life)
      throws IOException, GeneralSecurityException {
    Instant from = Instant.now().minus(CLOCK_SKEW);
    var serial = new BigInteger(127, new SecureRandom());
    return new JcaX509v3CertificateBuilder(
            issuer, serial, Date.from(from), Date.from(from.plus(life)), subject, subjectKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(subjectKey));
  }

  private static String signed(X509v3CertificateBuilder draft, PrivateKey signer)
      throws IOException, OperatorCreationException {
    return pem(
        "CERTIFICATE",
        draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer)).getEncoded());
  }

  static KeyPair newKeys() {
    return newKeys("secp256r1");
  }

  static KeyPair newKeys(String curve) {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec(curve));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException missing) {
      throw new IllegalStateException("every JDK has " + curve, missing);
    }
  }

  private static String pem(String type, byte[] der) {
    String lines = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    return "-----BEGIN " + type + "-----\n" + lines + "\n-----END " + type + "-----\n";
  }

  private static <T> T read(Path file, Class<T> type) throws IOException {
    try (var parser = new PEMParser(Files.newBufferedReader(file))) {
      Object content = parser.readObject();
      if (!type.isInstance(content)) {
        throw new IOException(file + " is not as \"ringstream init\" wrote it");
      }
      return type.cast(content);
    }
  }
}
