package io.ringstream.platform.rpc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.hash.Hashing;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.config.SecurityConfig;
import io.ringstream.platform.config.StartupException;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The TLS contexts made from a node's certificate: for serving clients, and for mutual
 * authentication with peers.
 */
public final class TlsContexts {
  private static final Logger LOG = LoggerFactory.getLogger(TlsContexts.class);
  private static final Duration WARN_BEFORE_EXPIRY = Duration.ofDays(60);
  private static final int CACHED_SESSIONS = 256;
  private static final int MAX_CURVE_BITS = 384;
  private static final Pattern CERTIFICATE =
      Pattern.compile("-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----");

  /** A record that has not all arrived pins the read that brought its start. */
  private static final int CLIENT_READ_BYTES = 16 << 10;

  private static final int PEER_READ_BYTES = 64 << 10;

  static {
    // In TLS 1.2 the JDK would let a client ask for one costly handshake after another.
    System.setProperty("jdk.tls.rejectClientInitiatedRenegotiation", "true");
  }

  private final SslContext toClients;
  private final SslContext toCallingPeers;
  private final SslContext toCalledPeers;
  private final Instant expiry;
  private final String ownCertificate;

  private TlsContexts(SecurityConfig.Pem pem, SslProvider provider, X509Certificate own)
      throws SSLException {
    this.expiry = own.getNotAfter().toInstant();
    this.ownCertificate = identify(own);
    File certificate = pem.certificate().toFile();
    File key = pem.key().toFile();
    File authority = pem.authority().toFile();
    toClients =
        build(
            provider,
            SslContextBuilder.forServer(certificate, key)
                .trustManager(authority)
                .protocols("TLSv1.3", "TLSv1.2"));
    toCallingPeers =
        build(
            provider,
            SslContextBuilder.forServer(certificate, key)
                .trustManager(authority)
                .clientAuth(ClientAuth.REQUIRE)
                .protocols("TLSv1.3"));
    toCalledPeers =
        build(
            provider,
            SslContextBuilder.forClient()
                .keyManager(certificate, key)
                .trustManager(authority)
                .endpointIdentificationAlgorithm("HTTPS")
                .protocols("TLSv1.3"));
  }

  /**
   * Null if the node may, and does, talk in plain text.
   *
   * @throws StartupException if it may not, or if its files are of no use
   */
  public static @Nullable TlsContexts of(NodeConfig config) {
    SecurityConfig.Pem pem = config.security().tls();
    if (pem == null) {
      requirePlaintextIsAllowed(config);
      return null;
    }
    try {
      List<X509Certificate> chain = readChain(pem.certificate());
      requireCurrent(pem.certificate(), chain.getFirst());
      return new TlsContexts(pem, providerFor(chain), chain.getFirst());
    } catch (IOException | CertificateException | IllegalArgumentException unusable) {
      throw new StartupException(
          "Cannot use the files for TLS (%s): check tls-certificate, tls-key and tls-ca."
              .formatted(unusable.getMessage()));
    }
  }

  /** Open connections outlive a certificate, so nothing else shows that it is running out. */
  public Optional<String> expiryWarning(int node, Instant now) {
    return expiry.isBefore(now.plus(WARN_BEFORE_EXPIRY))
        ? Optional.of(
            "The certificate of node %d %s at %s, and no new connection works after that: renew it with \"ringstream init --renew\", and restart that node."
                .formatted(node, expiry.isBefore(now) ? "expired" : "expires", expiry))
        : Optional.empty();
  }

  String ownCertificate() {
    return ownCertificate;
  }

  /** That of the other side, once TLS is set up. It is empty without TLS. */
  static String peerCertificate(Channel channel) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    try {
      return tls == null
          ? ""
          : identify((X509Certificate) tls.engine().getSession().getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException missing) {
      throw new IllegalArgumentException("it showed no certificate", missing);
    }
  }

  /** Only the signed part counts, because anybody can turn an ECDSA signature into another. */
  private static String identify(X509Certificate certificate) {
    try {
      return certificate.getNotAfter().toInstant()
          + " "
          + Hashing.sha256().hashBytes(certificate.getTBSCertificate()).toString().substring(0, 32);
    } catch (CertificateException unreadable) {
      throw new IllegalArgumentException("its certificate cannot be read", unreadable);
    }
  }

  /** Each of these puts TLS at the front of the channel's pipeline. */
  public SslHandler acceptClient(Channel channel) {
    return install(channel, toClients.newEngine(channel.alloc()), CLIENT_READ_BYTES);
  }

  void acceptPeer(Channel channel) {
    install(channel, toCallingPeers.newEngine(channel.alloc()), PEER_READ_BYTES);
  }

  void callPeer(Channel channel, NodeAddress peer) {
    install(
        channel,
        toCalledPeers.newEngine(channel.alloc(), peer.host(), peer.peerPort()),
        PEER_READ_BYTES);
  }

  private static SslHandler install(Channel channel, SSLEngine engine, int maxReadBytes) {
    // Made this way, it hands BoringSSL only whole records. Halves would wait in native memory.
    var handler = new SslHandler(engine);
    channel
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(512, 2048, maxReadBytes));
    handler.setCumulator(TlsContexts::gatherOnHeap);
    channel.pipeline().addFirst(handler);
    return handler;
  }

  /**
   * Netty would leave half a record in direct memory, of which slow senders could then take all.
   */
  private static ByteBuf gatherOnHeap(ByteBufAllocator allocator, ByteBuf earlier, ByteBuf read) {
    try {
      return allocator
          .heapBuffer(earlier.readableBytes() + read.readableBytes())
          .writeBytes(earlier)
          .writeBytes(read);
    } finally {
      earlier.release();
      read.release();
    }
  }

  private static SslContext build(SslProvider provider, SslContextBuilder builder)
      throws SSLException {
    return builder.sslProvider(provider).sessionCacheSize(CACHED_SESSIONS).build();
  }

  /** The JDK's handshake costs several times as much, and far more before it has been compiled. */
  private static SslProvider providerFor(List<X509Certificate> chain) {
    String obstacle;
    if (!OpenSsl.isAvailable()) {
      obstacle = "did not load (" + OpenSsl.unavailabilityCause().getMessage() + ")";
    } else if (chain.getFirst().getPublicKey() instanceof ECKey key
        && key.getParams().getOrder().bitLength() > MAX_CURVE_BITS) {
      obstacle = "takes no P-521 key from a peer";
    } else if (chain.stream().anyMatch(link -> link.getSigAlgName().startsWith("Ed"))) {
      obstacle = "takes no certificate that was signed with EdDSA";
    } else {
      return SslProvider.OPENSSL_REFCNT;
    }
    LOG.warn("BoringSSL {}, so new connections will be slow: see SECURITY.md.", obstacle);
    return SslProvider.JDK;
  }

  private static List<X509Certificate> readChain(Path file)
      throws IOException, CertificateException {
    var factory = CertificateFactory.getInstance("X.509");
    var chain = new ArrayList<X509Certificate>();
    // The file may hold the key as well.
    for (Matcher block = CERTIFICATE.matcher(Files.readString(file, ISO_8859_1)); block.find(); ) {
      var pem = new ByteArrayInputStream(block.group().getBytes(ISO_8859_1));
      chain.add((X509Certificate) factory.generateCertificate(pem));
    }
    if (chain.isEmpty()) {
      throw new CertificateException(file + " holds no certificate");
    }
    return chain;
  }

  private static void requireCurrent(Path file, X509Certificate certificate) {
    Instant expiry = certificate.getNotAfter().toInstant();
    String advice = "renew it with \"ringstream init --renew\".";
    if (expiry.isBefore(Instant.now())) {
      throw new StartupException(
          "The certificate %s expired at %s: %s".formatted(file, expiry, advice));
    }
    if (expiry.isBefore(Instant.now().plus(WARN_BEFORE_EXPIRY))) {
      LOG.warn("The certificate {} expires at {}: {}", file, expiry, advice);
    }
  }

  private static void requirePlaintextIsAllowed(NodeConfig config) {
    if (!config.security().plaintextBeyondLoopback() && !isLoopback(config.listen())) {
      throw new StartupException(
          "Without TLS, whoever can reach "
              + config.listen()
              + " could read and delete all links:"
              + " make certificates with \"ringstream init\", or set plaintext-beyond-loopback = true.");
    }
  }

  private static boolean isLoopback(String address) {
    try {
      return InetAddress.getByName(address).isLoopbackAddress();
    } catch (UnknownHostException unknown) {
      throw new StartupException(
          "There is no address " + address + ": correct members, or set listen.");
    }
  }
}
