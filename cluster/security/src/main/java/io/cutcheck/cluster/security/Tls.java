package io.cutcheck.cluster.security;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Optional;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;
import org.apache.zookeeper.util.PemReader;

/**
 * TLS that trusts one cluster's authority and nothing else. That authority has signed a single
 * certificate, which all nodes share, so a host name would prove nothing more and is not checked:
 * machines can be added without new credentials.
 */
public final class Tls {
  static final String PROTOCOL = "TLSv1.3";

  private Tls() {}

  /** For a client, which has the authority's certificate but no identity of its own. */
  public static SSLContext trusting(Path authority) throws IOException {
    return context(authority, null);
  }

  static SSLContext member(Path authority, Path identity) throws IOException {
    try {
      KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
      keys.init(
          PemReader.loadKeyStore(identity.toFile(), identity.toFile(), Optional.empty()),
          new char[0]);
      return context(authority, keys.getKeyManagers());
    } catch (GeneralSecurityException e) {
      throw new IOException(identity + " is not a key and its certificate", e);
    }
  }

  private static SSLContext context(Path authority, KeyManager[] keys) throws IOException {
    try {
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(PemReader.loadTrustStore(authority.toFile()));
      TrustManager anyHost = new AnyHost((X509TrustManager) trust.getTrustManagers()[0]);
      SSLContext context = SSLContext.getInstance(PROTOCOL);
      context.init(keys, new TrustManager[] {anyHost}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException(authority + " is not a certificate", e);
    }
  }

  /** Checks the chain in full, but without the connection, from which the host name would come. */
  private static final class AnyHost extends X509ExtendedTrustManager {
    private final X509TrustManager chains;

    AnyHost(X509TrustManager chains) {
      this.chains = chains;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type)
        throws CertificateException {
      chains.checkClientTrusted(chain, type);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type)
        throws CertificateException {
      chains.checkServerTrusted(chain, type);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
        throws CertificateException {
      checkClientTrusted(chain, type);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
        throws CertificateException {
      checkServerTrusted(chain, type);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
        throws CertificateException {
      checkClientTrusted(chain, type);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
        throws CertificateException {
      checkServerTrusted(chain, type);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return chains.getAcceptedIssuers();
    }
  }
}
