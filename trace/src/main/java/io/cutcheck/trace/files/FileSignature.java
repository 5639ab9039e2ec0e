package io.cutcheck.trace.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.commons.compress.archivers.ArchiveException;
import org.apache.commons.compress.archivers.ArchiveStreamFactory;
import org.apache.commons.compress.compressors.CompressorException;
import org.apache.commons.compress.compressors.CompressorStreamFactory;

/**
 * Tells by a file's first bytes whether it may have been meant as a run. It is for files that lie
 * among runs, beside reports and pictures, and for what {@link EncodedText} has decoded.
 */
public final class FileSignature {
  private static final int HEAD_BYTES = 1 << 16;

  /** As much as {@code xz -9} needs. */
  private static final int MOST_DECODER_KIB = 66 << 10;

  private static final Set<String> ARCHIVERS =
      Set.of(
          ArchiveStreamFactory.TAR,
          ArchiveStreamFactory.ZIP,
          ArchiveStreamFactory.SEVEN_Z,
          ArchiveStreamFactory.CPIO);

  /**
   * What the library does not know: a column log, rar, lzip, lzop, legacy LZ4, OpenSSL, age and
   * OpenPGP.
   */
  private static final Pattern FOREIGN_MAGIC =
      Pattern.compile(
          "(?s)\\x89CUT|Rar!\\x1a|LZIP\\x01|\\x89LZO|\\x02\\x21\\x4c\\x18|Salted__|age-encryption\\.org/|-----BEGIN"
              + " (AGE ENCRYPTED FILE|PGP MESSAGE)"
              + "|\\x8c\\x0d\\x04[\\x02-\\x0d]\\x03|(\\x84.|\\x85[\\x01-\\x04].)\\x03.{8}[\\x01\\x10\\x12]");

  private static final Pattern LOG =
      Pattern.compile(
          "(?s)\\s*\\{\\s*(?=\"(init|seq|ts|label|meta|set|send|recv)\").*\"(set|send|recv)\"\\s*:");

  private FileSignature() {}

  /** Whether it is an archive or a log, compressed or not, or can't be shown to be neither. */
  public static boolean mayHoldLogs(Archive.Content file) {
    try (InputStream stored = new BufferedInputStream(file.open());
        InputStream plain = decompressed(stored)) {
      byte[] head = plain.readNBytes(HEAD_BYTES);
      String text = new String(head, ISO_8859_1);
      return isArchive(head)
          || compressorOf(new ByteArrayInputStream(head)) != null
          || FOREIGN_MAGIC.matcher(text).lookingAt()
          || LOG.matcher(text).lookingAt();
    } catch (IOException _) {
      return true;
    }
  }

  private static InputStream decompressed(InputStream stored) throws IOException {
    return compressorOf(stored) instanceof String format
        ? new CompressorStreamFactory(false, MOST_DECODER_KIB)
            .createCompressorInputStream(format, stored)
        : stored;
  }

  private static String compressorOf(InputStream markable) {
    try {
      return CompressorStreamFactory.detect(markable);
    } catch (CompressorException _) {
      return null;
    }
  }

  private static boolean isArchive(byte[] head) {
    try {
      return ARCHIVERS.contains(ArchiveStreamFactory.detect(new ByteArrayInputStream(head)));
    } catch (ArchiveException _) {
      return false;
    }
  }
}
