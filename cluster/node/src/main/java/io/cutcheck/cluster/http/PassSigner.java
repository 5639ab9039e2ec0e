package io.cutcheck.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.security.Credentials;
import io.cutcheck.cluster.security.Role;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Optional;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Signs and checks the passes with which a worker acts on the jobs that it was granted. Replicas
 * can't see the leader's leases, but all nodes have the same key.
 */
final class PassSigner {
  private static final String ALGORITHM = "HmacSHA256";

  /**
   * @param logs null while they are lost
   */
  record Scope(CheckId job, FileSlice logs) {}

  private final SecretKeySpec key;

  /** A cluster without credentials has no secret, and asks nobody for a token either. */
  PassSigner(Optional<Credentials> credentials) {
    String secret = credentials.map(it -> it.token(Role.PEER)).orElse("");
    key = new SecretKeySpec(("passes of workers " + secret).getBytes(UTF_8), ALGORITHM);
  }

  String sign(Scope scope) {
    String content =
        Base64.getUrlEncoder().withoutPadding().encodeToString(CatalogCodec.write(scope));
    return content + "." + signature(content);
  }

  Scope open(String pass) {
    String[] parts = pass.split("\\.", 2);
    if (parts.length < 2
        || !MessageDigest.isEqual(signature(parts[0]).getBytes(UTF_8), parts[1].getBytes(UTF_8))) {
      throw new HttpProblem(403, "a worker may act only on the jobs that it was granted");
    }
    return CatalogCodec.read(Base64.getUrlDecoder().decode(parts[0]), Scope.class);
  }

  private String signature(String content) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
      return Base64.getUrlEncoder()
          .withoutPadding()
          .encodeToString(mac.doFinal(content.getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this Java has no " + ALGORITHM, e);
    }
  }
}
