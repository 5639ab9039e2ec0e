package io.cutcheck.cluster.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The certificates in a credentials folder. They are read again when they change, so a node needs
 * no restart.
 */
final class CertificateFiles {
  static final String AUTHORITY = "ca.pem";
  static final String IDENTITY = "node.pem";

  private static final Logger LOG = LoggerFactory.getLogger(CertificateFiles.class);
  private static final String SEPARATE_KEY = "node.key";
  private static final String NODE_NAMES = "node-names";
  private static final long CHECK_EVERY_NANOS = 1_000_000_000;

  private record Texts(String authorities, String identity, String nodeNames) {}

  /** What the files say. */
  record Contents(NodeIdentity identity, TrustRules rules) {
    /** What this node would refuse, its peers would too. It is both a server and a client. */
    Contents requireAcceptable() throws IOException {
      X509Certificate[] chain = identity.chain().toArray(X509Certificate[]::new);
      try {
        rules.check(
            chain,
            authorities -> {
              authorities.checkServerTrusted(chain, "UNKNOWN");
              authorities.checkClientTrusted(chain, "UNKNOWN");
            });
        return this;
      } catch (GeneralSecurityException e) {
        throw new IOException("other nodes would refuse " + IDENTITY + ": " + e.getMessage(), e);
      }
    }
  }

  private final Path folder;
  private Texts texts;
  private Contents contents;

  /** Why the files are not in use, as it was last logged, or null. */
  private String refusal;

  private long checkedAtNanos = System.nanoTime();

  CertificateFiles(Path folder) throws IOException {
    this.folder = folder;
    texts = read();
    contents = parse(texts);
  }

  /**
   * Files that are wrong, or only half replaced, leave the last good ones in force. They are tried
   * again at each look, since a certificate may only be early.
   */
  synchronized Contents current() {
    if (System.nanoTime() - checkedAtNanos > CHECK_EVERY_NANOS) {
      checkedAtNanos = System.nanoTime();
      try {
        Texts now = read();
        if (!now.equals(texts)) {
          contents = parse(now).requireAcceptable();
          texts = now;
          LOG.info("the certificates in {} have changed, and are in use", folder);
        }
        refusal = null;
      } catch (IOException e) {
        if (!String.valueOf(e.getMessage()).equals(refusal)) {
          refusal = String.valueOf(e.getMessage());
          LOG.warn("the earlier certificates stay in use: {}", refusal);
        }
      }
    }
    return contents;
  }

  private Texts read() throws IOException {
    return new Texts(
        Files.readString(folder.resolve(AUTHORITY)),
        Files.readString(folder.resolve(IDENTITY)) + "\n" + readIfPresent(SEPARATE_KEY),
        readIfPresent(NODE_NAMES));
  }

  private String readIfPresent(String name) throws IOException {
    return Files.exists(folder.resolve(name)) ? Files.readString(folder.resolve(name)) : "";
  }

  private Contents parse(Texts files) throws IOException {
    String file = AUTHORITY;
    try {
      List<String> names =
          files
              .nodeNames()
              .lines()
              .map(String::strip)
              .filter(line -> !line.isEmpty() && !line.startsWith("#"))
              .toList();
      var rules =
          new TrustRules(NodeIdentity.certificates(files.authorities()), Optional.of(names));
      file = IDENTITY;
      return new Contents(NodeIdentity.parse(files.identity()), rules);
    } catch (IOException | GeneralSecurityException e) {
      throw new IOException(folder.resolve(file) + ": " + e.getMessage(), e);
    }
  }
}
