package io.cutcheck.cluster.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.SecureRandom;
import java.util.HexFormat;

/** The text of a named token. It is as random as a key, so a plain hash hides it. */
public final class NamedToken {
  /** Tells it from a token file's, and lets a scanner of secrets find one that has leaked. */
  public static final String PREFIX = "cutcheck_";

  private NamedToken() {}

  public static String generate() {
    byte[] key = new byte[32];
    new SecureRandom().nextBytes(key);
    return PREFIX + HexFormat.of().formatHex(key);
  }

  /** What the cluster stores of it. */
  public static String sha256(String token) {
    return Sha256.of(token.getBytes(UTF_8)).hash();
  }
}
