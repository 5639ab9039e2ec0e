package io.cutcheck.cluster.zookeeper;

import io.cutcheck.cluster.security.Credentials;
import io.cutcheck.cluster.security.Tls;
import java.util.Map;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.apache.zookeeper.server.auth.X509AuthenticationProvider;

/**
 * Makes ZooKeeper's client and server use the node's own TLS context, which checks names and
 * follows changes of the files. ZooKeeper creates this class by name, so the credentials are those
 * of the whole process.
 */
public final class ZooKeeperTls implements Supplier<SSLContext> {
  private static volatile Credentials credentials;

  /**
   * The server checks a client's certificate a second time, by default against files that it reads
   * once.
   */
  public static final class ClientAuthenticator extends X509AuthenticationProvider {
    public ClientAuthenticator() {
      super(credentials.trustManager(), null);
    }
  }

  /** Returns ZooKeeper's settings for that, each name beginning with the prefix. */
  public static Map<String, String> use(Credentials nodes, String prefix) {
    credentials = nodes;
    return Map.of(
        prefix + "context.supplier.class",
        ZooKeeperTls.class.getName(),
        prefix + "clientAuth",
        "NEED",
        prefix + "hostnameVerification",
        "false", // The context has its own rules for names.
        prefix + "protocol",
        Tls.PROTOCOL,
        prefix + "enabledProtocols",
        Tls.PROTOCOL);
  }

  @Override
  public SSLContext get() {
    return credentials.tls();
  }
}
