package io.ringstream.api;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Trust in a cluster's own certificate authority, and in no other. */
public final class Trust {
  private Trust() {}

  /** {@code authority} is a PEM file of one or more certificates. */
  public static SSLContext in(Path authority) throws IOException {
    try (InputStream pem = Files.newInputStream(authority)) {
      return in(pem, authority.toString());
    }
  }

  /** The same for PEM from elsewhere, which a failure calls {@code authority}. */
  public static SSLContext in(InputStream pem, String authority) throws IOException {
    try {
      KeyStore anchors = KeyStore.getInstance(KeyStore.getDefaultType());
      anchors.load(null, null);
      for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
        anchors.setCertificateEntry("authority-" + anchors.size(), each);
      }
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(anchors);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException unreadable) {
      throw new IOException(authority + " holds no certificate", unreadable);
    }
  }
}
