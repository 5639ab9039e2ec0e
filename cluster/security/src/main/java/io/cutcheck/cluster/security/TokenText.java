package io.cutcheck.cluster.security;

/**
 * What a token may look like. Java's HTTP client quotes a header that it refuses, so a text that is
 * no token, such as a private key, must never get that far.
 */
public final class TokenText {
  /** For messages, which must not quote the text. */
  public static final String RULE = "a token is one line of printable ASCII";

  private TokenText() {}

  public static boolean isValid(String token) {
    return token.chars().allMatch(letter -> letter >= ' ' && letter <= '~');
  }
}
