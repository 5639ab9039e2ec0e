package io.cutcheck.trace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.commons.compress.MemoryLimitException;
import org.apache.commons.compress.archivers.ArchiveException;
import org.apache.commons.compress.archivers.ArchiveStreamFactory;
import org.apache.commons.compress.compressors.CompressorException;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.commons.io.IOUtils;

/**
 * What a file is, by how it begins once it is decompressed. Its name has no say.
 *
 * @param plain all of it, decompressed
 */
record FileContent(Kind kind, InputStream plain) implements Closeable {
  enum Kind {
    LOG,
    /** A tar or a zip. */
    ARCHIVE,
    /** Packed in a way that can't be opened here. */
    FOREIGN,
    /** Compressed, and damaged before it shows what it is. */
    DAMAGED,
    NO_LOG
  }

  static final int HEAD_BYTES = 1 << 16;

  private static final int TAR_HEADER_BYTES = 512;
  private static final int MOST_COMPRESSIONS = 3;

  /** As much as {@code xz -9} needs. */
  private static final int MOST_DECODER_KIB = 66 << 10;

  private static final Set<String> COMPRESSORS =
      Set.of(
          CompressorStreamFactory.GZIP,
          CompressorStreamFactory.ZSTANDARD,
          CompressorStreamFactory.BZIP2,
          CompressorStreamFactory.XZ,
          CompressorStreamFactory.LZ4_FRAMED,
          CompressorStreamFactory.SNAPPY_FRAMED);

  private static final Set<String> ARCHIVERS =
      Set.of(ArchiveStreamFactory.TAR, ArchiveStreamFactory.ZIP);

  /** 7z, rar, cpio, lzip, lzop, lzma and compress. */
  private static final Pattern FOREIGN_MAGIC =
      Pattern.compile(
          "7z\\xbc\\xaf|Rar!\\x1a|07070[127]\\p{XDigit}{70}|LZIP\\x01|\\x89LZO|\\x5d\\x00\\x00(?s:..)\\xff{8}|\\x1f\\x9d\\x90");

  private static final JsonFactory JSON =
      JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build();

  /** A failure to read counts as damage. Closing the result closes the file. */
  static FileContent of(InputStream file) {
    var head = new ByteArrayOutputStream();
    InputStream plain = new BufferedInputStream(file);
    boolean damaged = false;
    try {
      for (int layers = 0; compressorOf(plain) instanceof String format; layers++) {
        if (layers == MOST_COMPRESSIONS) {
          return new FileContent(Kind.FOREIGN, plain);
        }
        plain =
            new BufferedInputStream(
                new CompressorStreamFactory(true, MOST_DECODER_KIB)
                    .createCompressorInputStream(format, plain),
                TAR_HEADER_BYTES);
      }
      IOUtils.copyLarge(plain, head, 0, HEAD_BYTES, new byte[TAR_HEADER_BYTES]);
    } catch (MemoryLimitException _) {
      return new FileContent(Kind.FOREIGN, plain);
    } catch (IOException _) {
      damaged = true;
    }
    byte[] start = head.toByteArray();
    Kind kind = kindOf(start);
    return new FileContent(
        damaged && kind == Kind.NO_LOG && start.length < TAR_HEADER_BYTES ? Kind.DAMAGED : kind,
        new SequenceInputStream(new ByteArrayInputStream(start), plain));
  }

  private static String compressorOf(InputStream markable) throws IOException {
    markable.mark(TAR_HEADER_BYTES);
    byte[] start = markable.readNBytes(12);
    markable.reset();
    try {
      String format = CompressorStreamFactory.detect(new ByteArrayInputStream(start));
      return COMPRESSORS.contains(format) ? format : null;
    } catch (CompressorException _) {
      return null;
    }
  }

  private static Kind kindOf(byte[] start) {
    if (isArchive(start)) {
      return Kind.ARCHIVE;
    }
    if (FOREIGN_MAGIC.matcher(new String(start, ISO_8859_1)).lookingAt()) {
      return Kind.FOREIGN;
    }
    return isLog(start) ? Kind.LOG : Kind.NO_LOG;
  }

  private static boolean isArchive(byte[] start) {
    try {
      return ARCHIVERS.contains(ArchiveStreamFactory.detect(new ByteArrayInputStream(start)));
    } catch (ArchiveException _) {
      return false;
    }
  }

  /** Whether it sets, sends or receives something before it has anything that no log has. */
  private static boolean isLog(byte[] start) {
    int lines = 0;
    try (JsonParser json = JSON.createParser(start)) {
      JsonToken first = json.nextToken();
      for (JsonToken next = first == JsonToken.START_ARRAY ? json.nextToken() : first;
          next == JsonToken.START_OBJECT;
          next = json.nextToken()) {
        while (json.nextFieldName() instanceof String key) {
          JsonToken value = json.nextToken();
          switch (key) {
            case "init", "set" -> {
              return value == JsonToken.START_OBJECT;
            }
            case "send", "recv", "recv_again" -> {
              return value == JsonToken.START_ARRAY;
            }
            case "end", "seq", "label", "ts", "meta" -> json.skipChildren();
            default -> {
              return false;
            }
          }
        }
        lines++;
      }
    } catch (IOException _) {
      return goesOnLikeALog(start, lines);
    }
    return goesOnLikeALog(start, lines);
  }

  private static boolean goesOnLikeALog(byte[] start, int lines) {
    return start.length == HEAD_BYTES && lines > 1;
  }

  @Override
  public void close() throws IOException {
    plain.close();
  }
}
