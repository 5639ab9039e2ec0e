package io.cutcheck.trace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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
    /** One object that has only {@code init}: a log without any event, or settings. */
    ONLY_INIT,
    /** A tar or a zip. */
    ARCHIVE,
    /** Packed in a way that can't be opened here. */
    FOREIGN,
    /** Compressed, and damaged before it shows what it is. */
    DAMAGED,
    /** JSON that a log may have, but that does nothing, such as {@code {}}. Settings look alike. */
    IDLE,
    /** A program or its core dump, which may have any text in it. */
    PROGRAM,
    NO_LOG;

    boolean mayHoldLogs() {
      return this != IDLE && this != PROGRAM && this != NO_LOG;
    }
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

  /** OpenSSL, age, and OpenPGP: as text, for a passphrase and for a public key. */
  private static final Pattern ENCRYPTED_MAGIC =
      Pattern.compile(
          "(?s)Salted__|age-encryption\\.org/|-----BEGIN (AGE ENCRYPTED FILE|PGP MESSAGE)"
              + "|\\x8c\\x0d\\x04[\\x02-\\x0d]\\x03|(\\x84.|\\x85[\\x01-\\x04].)\\x03.{8}[\\x01\\x10\\x12]");

  static final Set<String> ACTIONS = Set.of("init", "set", "send", "recv", "recv_again");
  private static final Set<String> REMARKS = Set.of("end", "seq", "label", "ts", "meta");

  /** Spares most other lines a parser. */
  static final Pattern FIRST_KEY =
      Pattern.compile(
          "\\{\\s*\"(?:%s|%s)\"".formatted(String.join("|", ACTIONS), String.join("|", REMARKS)));

  static final ObjectMapper JSON =
      new ObjectMapper(
          JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build());

  /** A failure to read counts as damage. Closing the result closes the file. */
  static FileContent of(InputStream file) {
    var head = new ByteArrayOutputStream();
    var plain = new BufferedInputStream(file);
    boolean damaged = false;
    try {
      for (int layers = 0; compressorOf(plain) instanceof String format; layers++) {
        if (layers == MOST_COMPRESSIONS) {
          return new FileContent(Kind.FOREIGN, plain);
        }
        plain =
            new BufferedInputStream(
                CompressorStreamFactory.GZIP.equals(format)
                    ? Gzip.openPadded(plain)
                    : new CompressorStreamFactory(true, MOST_DECODER_KIB)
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
        damaged && !kind.mayHoldLogs() && start.length < TAR_HEADER_BYTES ? Kind.DAMAGED : kind,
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
    String text = new String(start, ISO_8859_1);
    if (FOREIGN_MAGIC.matcher(text).lookingAt() || ENCRYPTED_MAGIC.matcher(text).lookingAt()) {
      return Kind.FOREIGN;
    }
    if (text.startsWith("\177ELF")) {
      return Kind.PROGRAM;
    }
    return start.length < HEAD_BYTES && tellingKeysOf(start, start.length).equals(Set.of("init"))
        ? Kind.ONLY_INIT
        : kindOfText(start);
  }

  /** Its actions, {@code seq} and {@code end}. None unless it is one object that a log may have. */
  static Set<String> tellingKeysOf(byte[] text, int length) {
    try (JsonParser json = JSON.createParser(text, 0, length)) {
      var keys = new HashSet<String>();
      boolean isObject = json.nextToken() == JsonToken.START_OBJECT;
      while (isObject && json.nextFieldName() instanceof String key) {
        if (!valueFits(key, json)) {
          return Set.of();
        }
        keys.add(key);
      }
      keys.removeAll(Set.of("label", "ts", "meta"));
      return json.nextToken() == null ? keys : Set.of();
    } catch (IOException _) {
      return Set.of();
    }
  }

  /** Adds those that a log gives a value, and returns how many characters of room are left. */
  static int addVariables(InputStream log, Set<String> names, int room) throws IOException {
    int left = room;
    try (JsonParser json = JSON.createParser(log)) {
      while (left >= 0 && json.nextToken() instanceof JsonToken token) {
        if (token == JsonToken.FIELD_NAME
            && json.getParsingContext().getNestingDepth() == 2
            && !"meta".equals(json.getParsingContext().getParent().getCurrentName())
            && names.add(json.currentName())) {
          left -= json.currentName().length();
        }
      }
      return left;
    }
  }

  /** Where the object ends that the text starts with, or 0 if it does not. */
  static int endOfObject(String text) {
    try (JsonParser json = JSON.createParser(text.toCharArray())) {
      json.nextToken();
      return (int) json.skipChildren().currentLocation().getCharOffset();
    } catch (IOException _) {
      return 0;
    }
  }

  /** Of a line that has {@link #tellingKeysOf telling keys}. */
  static JsonNode treeOf(byte[] line, int length) {
    try {
      return JSON.readTree(line, 0, length);
    } catch (IOException e) {
      throw new IllegalArgumentException(e);
    }
  }

  /** The variables of an {@link Kind#ONLY_INIT}. Reads it. */
  List<String> initialNames() throws IOException {
    return JSON.readTree(plain).path("init").propertyStream().map(Map.Entry::getKey).toList();
  }

  private static boolean isArchive(byte[] start) {
    try {
      return ARCHIVERS.contains(ArchiveStreamFactory.detect(new ByteArrayInputStream(start)));
    } catch (ArchiveException _) {
      return false;
    }
  }

  /** A log if a line sets, sends or receives something, before any has what no log has. */
  private static Kind kindOfText(byte[] start) {
    int lines = 0;
    boolean acts = false;
    try (JsonParser json = JSON.createParser(start)) {
      JsonToken first = json.nextToken();
      JsonToken next = first == JsonToken.START_ARRAY ? json.nextToken() : first;
      while (next == JsonToken.START_OBJECT && !acts) {
        while (json.nextFieldName() instanceof String key) {
          acts |= ACTIONS.contains(key);
          if (!valueFits(key, json)) {
            return Kind.NO_LOG;
          }
        }
        lines++;
        next = json.nextToken();
      }
    } catch (JsonEOFException _) {
      return acts || goesOnLikeALog(start, lines) ? Kind.LOG : Kind.IDLE;
    } catch (IOException _) {
      return acts || goesOnLikeALog(start, lines) ? Kind.LOG : Kind.NO_LOG;
    }
    return acts || goesOnLikeALog(start, lines) ? Kind.LOG : Kind.IDLE;
  }

  private static boolean valueFits(String key, JsonParser json) throws IOException {
    json.nextToken();
    return (ACTIONS.contains(key) || REMARKS.contains(key)) && fits(key, JSON.readTree(json));
  }

  static boolean fits(String key, JsonNode value) {
    return switch (key) {
      case "init", "set" -> value.isObject();
      case "send" -> value.isArray() && value.valueStream().allMatch(JsonNode::isObject);
      case "recv", "recv_again" ->
          value.isArray() && value.valueStream().allMatch(JsonNode::isTextual);
      default -> REMARKS.contains(key);
    };
  }

  private static boolean goesOnLikeALog(byte[] start, int lines) {
    return start.length == HEAD_BYTES && lines > 1;
  }

  @Override
  public void close() throws IOException {
    plain.close();
  }
}
