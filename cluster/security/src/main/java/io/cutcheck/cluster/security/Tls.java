package io.cutcheck.cluster.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Optional;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/**
 * Makes TLS contexts that trust a cluster's authorities and no others, by the {@link TrustRules}.
 */
public final class Tls {
  public static final String PROTOCOL = "TLSv1.3";

  /** A session is resumed without a look at its certificate, which may have been withdrawn. */
  private static final int SESSION_SECONDS = 3600;

  private Tls() {}

  /** For a client, which has the authorities' certificates but no identity of its own. */
  public static SSLContext trusting(Path authority) throws IOException {
    try {
      var rules =
          new TrustRules(NodeIdentity.certificates(Files.readString(authority)), Optional.empty());
      return context(null, new RuleTrustManager(() -> rules));
    } catch (GeneralSecurityException e) {
      throw new IOException(authority + " is not a certificate", e);
    }
  }

  static SSLContext context(KeyManager[] keys, TrustManager trust) throws IOException {
    try {
      SSLContext context = SSLContext.getInstance(PROTOCOL);
      context.init(keys, new TrustManager[] {trust}, null);
      context.getServerSessionContext().setSessionTimeout(SESSION_SECONDS);
      context.getClientSessionContext().setSessionTimeout(SESSION_SECONDS);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("this Java has no " + PROTOCOL, e);
    }
  }
}
