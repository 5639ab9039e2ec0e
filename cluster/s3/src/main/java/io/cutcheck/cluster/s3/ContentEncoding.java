package io.cutcheck.cluster.s3;

import io.cutcheck.trace.compression.Gzip;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.Arrays;
import org.apache.commons.io.input.ProxyInputStream;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/**
 * Objects that are stored with {@code Content-Encoding: gzip}. Their listed size and ETag are those
 * of the compressed bytes, which Google Cloud Storage sends only to a client that asks for them.
 */
final class ContentEncoding {
  private static final String GZIP = "gzip";
  private static final byte[] GZIP_MAGIC = {0x1f, (byte) 0x8b};
  private static final int BUFFER_BYTES = 64 << 10;

  /** The bytes that came are no sound gzip. */
  static final class Undecodable extends IOException {
    Undecodable(String key, Throwable cause) {
      super(key + " has damaged compression (Content-Encoding: gzip)", cause);
    }
  }

  private ContentEncoding() {}

  /** Whether the service has decompressed the object on its way. */
  static boolean wasDecoded(GetObjectResponse head) {
    boolean storedCompressed =
        head.sdkHttpResponse()
            .firstMatchingHeader("x-goog-stored-content-encoding")
            .filter(GZIP::equalsIgnoreCase)
            .isPresent();
    boolean weakTag = head.eTag() != null && head.eTag().startsWith("W/");
    return (storedCompressed || weakTag) && !GZIP.equalsIgnoreCase(head.contentEncoding());
  }

  /** The content that the key's name promises. Closing it leaves the stored bytes open. */
  static InputStream decoded(String key, GetObjectResponse head, InputStream stored)
      throws IOException {
    var in =
        new PushbackInputStream(stored, GZIP_MAGIC.length) {
          @Override
          public void close() {
            // The caller reads the rest, for the checksum.
          }
        };
    if (!GZIP.equalsIgnoreCase(head.contentEncoding()) || key.endsWith(".gz")) {
      return in;
    }
    byte[] start = in.readNBytes(GZIP_MAGIC.length);
    in.unread(start);
    return Arrays.equals(start, GZIP_MAGIC) ? new Decoder(key, in) : in;
  }

  /** Any failure is taken for damage. The caller then finds out whether the bytes came whole. */
  private static final class Decoder extends ProxyInputStream {
    private final String key;

    Decoder(String key, InputStream compressed) throws Undecodable {
      super(open(key, compressed));
      this.key = key;
    }

    private static InputStream open(String key, InputStream compressed) throws Undecodable {
      try {
        var in = new BufferedInputStream(compressed, BUFFER_BYTES);
        // A tar has an end mark. In a log, zeros may be a member that was lost.
        return key.endsWith(".jsonl") ? Gzip.open(in) : Gzip.openPadded(in);
      } catch (IOException e) {
        throw new Undecodable(key, e);
      }
    }

    @Override
    protected void handleIOException(IOException e) throws Undecodable {
      throw new Undecodable(key, e);
    }
  }
}
