package io.cutcheck.cluster.common;

import java.util.regex.Pattern;

/** An immutable file, known by the SHA-256 of its bytes. */
public record Blob(String hash, long bytes) {
  private static final Pattern HASH = Pattern.compile("[0-9a-f]{64}");

  public Blob {
    if (!isHash(hash) || bytes < 0) {
      throw new IllegalArgumentException("not a file's hash and size: " + hash + ", " + bytes);
    }
  }

  public static boolean isHash(String text) {
    return text != null && HASH.matcher(text).matches();
  }
}
