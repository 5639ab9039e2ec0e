package io.cutcheck.cluster.common;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Computes the SHA-256 that identifies a file. */
public final class Sha256 {
  private static final int BUFFER_BYTES = 64 << 10;

  private Sha256() {}

  public static Blob of(byte[] bytes) {
    return new Blob(HexFormat.of().formatHex(newDigest().digest(bytes)), bytes.length);
  }

  public static Blob of(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return copy(in, OutputStream.nullOutputStream(), Long.MAX_VALUE);
    }
  }

  public static Blob copy(InputStream in, OutputStream out, long maxBytes) throws IOException {
    MessageDigest digest = newDigest();
    long bytes = copyUnhashed(new DigestInputStream(in, digest), out, maxBytes);
    return finish(digest, bytes);
  }

  public static long copyUnhashed(InputStream in, OutputStream out, long maxBytes)
      throws IOException {
    var buffer = new byte[BUFFER_BYTES];
    long total = 0;
    for (int count; (count = in.readNBytes(buffer, 0, buffer.length)) > 0; ) {
      total += count;
      if (total > maxBytes) {
        throw new TooLarge(maxBytes);
      }
      out.write(buffer, 0, count);
    }
    return total;
  }

  /** Copies a file but keeps back its last byte until the whole has proved sound. */
  public static void copyChecked(Path file, Blob blob, OutputStream out) throws IOException {
    MessageDigest digest = newDigest();
    var buffer = new byte[BUFFER_BYTES];
    try (InputStream in = Files.newInputStream(file)) {
      for (long left = blob.bytes(); left > 0; ) {
        int count = in.readNBytes(buffer, 0, (int) Math.min(left, buffer.length));
        digest.update(buffer, 0, count);
        left -= count;
        if (count == 0
            || left == 0 && !HexFormat.of().formatHex(digest.digest()).equals(blob.hash())) {
          throw new IOException(file + " was damaged while it was being sent");
        }
        out.write(buffer, 0, count);
      }
    }
  }

  /** Names the file of this size whose bytes have all been given to the digest. */
  public static Blob finish(MessageDigest digest, long bytes) {
    return new Blob(HexFormat.of().formatHex(digest.digest()), bytes);
  }

  public static MessageDigest newDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
