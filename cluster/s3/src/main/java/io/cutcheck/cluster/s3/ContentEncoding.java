package io.cutcheck.cluster.s3;

import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/**
 * Objects that are stored with {@code Content-Encoding: gzip}. Their listed size and ETag are those
 * of the compressed bytes, which Google Cloud Storage sends only to a client that asks for them.
 */
final class ContentEncoding {
  private static final String GZIP = "gzip";
  private static final byte[] GZIP_MAGIC = {0x1f, (byte) 0x8b};
  private static final int BUFFER_BYTES = 64 << 10;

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
    return Arrays.equals(start, GZIP_MAGIC) ? new GZIPInputStream(in, BUFFER_BYTES) : in;
  }
}
