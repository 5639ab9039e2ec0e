package io.cutcheck.cluster.common;

import java.util.stream.Stream;

/**
 * An object, or a folder of objects, as {@code s3://BUCKET[/KEY]} names it.
 *
 * @param key with no slash at either end; empty for the whole bucket
 */
public record S3Location(String bucket, String key) {
  private static final String SCHEME = "s3://";

  public S3Location {
    boolean plainKey =
        key.isEmpty() || Stream.of(key.split("/", -1)).noneMatch(part -> part.matches("\\.{0,2}"));
    if (!bucket.matches("[A-Za-z0-9][A-Za-z0-9._-]{1,254}") || !plainKey) {
      throw new IllegalArgumentException(
          SCHEME + bucket + "/" + key + " is not like s3://BUCKET/FOLDER/NAME");
    }
  }

  public static boolean isOne(String text) {
    return text.startsWith(SCHEME);
  }

  /** A slash at the end is ignored. */
  public static S3Location parse(String text) {
    if (!isOne(text)) {
      throw new IllegalArgumentException(text + " does not begin with " + SCHEME);
    }
    String[] parts = text.substring(SCHEME.length()).replaceFirst("/$", "").split("/", 2);
    return new S3Location(parts[0], parts.length > 1 ? parts[1] : "");
  }

  /** What the keys inside this folder begin with. */
  public String prefix() {
    return key.isEmpty() ? "" : key + "/";
  }

  /** Whether the other is this one, or lies inside it. */
  public boolean contains(S3Location other) {
    return bucket.equals(other.bucket) && other.prefix().startsWith(prefix());
  }

  public S3Location child(String name) {
    return new S3Location(bucket, prefix() + name);
  }

  /** The folder that it lies in. A whole bucket is its own. */
  public S3Location parent() {
    return new S3Location(bucket, key.substring(0, Math.max(0, key.lastIndexOf('/'))));
  }

  /** The last part of its key. */
  public String name() {
    return key.isEmpty() ? bucket : key.substring(key.lastIndexOf('/') + 1);
  }

  @Override
  public String toString() {
    return SCHEME + bucket + (key.isEmpty() ? "" : "/" + key);
  }
}
