package io.cutcheck.cluster.security;

import static io.cutcheck.cluster.security.CertificateFiles.AUTHORITY;
import static io.cutcheck.cluster.security.CertificateFiles.IDENTITY;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Base64;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.X509TrustManager;

/**
 * A node's credentials folder: its certificate, the authorities that it trusts, and the cluster's
 * tokens. Secrets live in its files alone, and only the folder's path is ever an argument or
 * logged.
 */
public final class Credentials {

  private static final int TOKEN_BYTES = 32;

  private final Path folder;
  private final CertificateFiles certificates;
  private final X509TrustManager trust;
  private final SSLContext tls;
  private final Map<Role, String> tokens = new EnumMap<>(Role.class);

  private Credentials(Path folder) throws IOException {
    this.folder = folder.toAbsolutePath();
    certificates = new CertificateFiles(this.folder);
    trust = new RuleTrustManager(() -> certificates.current().rules());
    tls =
        Tls.context(
            new KeyManager[] {new IdentityKeyManager(() -> certificates.current().identity())},
            trust);
    for (Role role : Role.values()) {
      if ((role == Role.ADMIN || role == Role.WORKER) && !Files.exists(tokenFile(role))) {
        continue; // Older versions made none. The peer token, or a named one, can stand in.
      }
      String token = Files.readString(tokenFile(role)).strip();
      if (token.length() < TOKEN_BYTES) {
        throw new IOException(tokenFile(role) + ": a token needs " + TOKEN_BYTES + " characters");
      }
      // A node sends only this one.
      if (role == Role.PEER && !TokenText.isValid(token)) {
        throw new IOException(tokenFile(role) + ": " + TokenText.RULE);
      }
      tokens.put(role, token);
    }
  }

  public static Credentials read(Path folder) throws IOException {
    if (!Files.exists(folder.resolve(IDENTITY))) {
      throw new IOException(
          folder + " holds no credentials; make them with: cutcheck cluster credentials");
    }
    return new Credentials(folder);
  }

  /**
   * Makes new credentials, and never overwrites old ones.
   *
   * @param hosts names and addresses that curl and browsers will use, besides loopback
   */
  public static Credentials create(Path folder, List<String> hosts) throws IOException {
    Files.createDirectories(folder);
    if (Files.exists(folder.resolve(IDENTITY))) {
      throw new FileAlreadyExistsException(folder.toString(), null, "already holds credentials");
    }
    CertificateIssuer certificates = CertificateIssuer.issue(hosts);
    Files.writeString(folder.resolve(AUTHORITY), certificates.authorityPem());
    for (Role role : Role.values()) {
      writeToken(folder, role);
    }
    writeSecret(folder.resolve(IDENTITY), certificates.identityPem());
    return new Credentials(folder);
  }

  /** For a folder that an older version has made. The nodes read it when they next start. */
  public static void addWorkerToken(Path folder) throws IOException {
    if (!Files.exists(folder.resolve(tokenName(Role.WORKER)))) {
      writeToken(folder, Role.WORKER);
    }
  }

  private static void writeToken(Path folder, Role role) throws IOException {
    byte[] token = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(token);
    writeSecret(
        folder.resolve(tokenName(role)),
        Base64.getUrlEncoder().withoutPadding().encodeToString(token) + "\n");
  }

  /** For servers and peers' clients alike: shows this node's certificate, and trusts only nodes. */
  public SSLContext tls() {
    return tls;
  }

  /** Fails if the folder's own rules would not let its certificate in. */
  public Credentials requireAcceptable() throws IOException {
    certificates.current().requireAcceptable();
    return this;
  }

  /** The check that {@link #tls} makes. */
  public X509TrustManager trustManager() {
    return trust;
  }

  /** When the certificate that this node presents runs out. */
  public Instant expiry() {
    return certificates.current().identity().chain().getFirst().getNotAfter().toInstant();
  }

  public String token(Role role) {
    return tokens.get(role);
  }

  /** The role of a presented token. The time taken does not tell how much of it was right. */
  public Optional<Role> roleOf(String presented) {
    byte[] bytes = presented.getBytes(UTF_8);
    return tokens.keySet().stream()
        .filter(role -> MessageDigest.isEqual(bytes, token(role).getBytes(UTF_8)))
        .findFirst();
  }

  public Path authorityFile() {
    return folder.resolve(AUTHORITY);
  }

  public Path tokenFile(Role role) {
    return folder.resolve(tokenName(role));
  }

  /** The name of the role's file in a credentials folder. */
  public static String tokenName(Role role) {
    return role.name().toLowerCase(Locale.ROOT) + ".token";
  }

  private static void writeSecret(Path file, String text) throws IOException {
    Files.deleteIfExists(file);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(file, text);
  }
}
