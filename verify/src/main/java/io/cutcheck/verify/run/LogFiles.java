package io.cutcheck.verify.run;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdIOException;
import com.github.luben.zstd.ZstdInputStream;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.apache.commons.compress.archivers.tar.TarConstants;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.compress.compressors.zstandard.ZstdUtils;

/** Reads the lines of a folder or a tar with libraries that the reader of traces does not use. */
final class LogFiles {
  private static final Pattern LOG =
      Pattern.compile("(.*/)?([^/]*)\\.(jsonl(|\\.zst|\\.gz)|cut(|\\.zst))\\z", Pattern.DOTALL);
  private static final ObjectMapper JSON =
      new ObjectMapper(
          JsonFactory.builder()
              // A map's keys are field names, and may collide in the library's table of those.
              .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
              .streamReadConstraints(
                  StreamReadConstraints.builder()
                      .maxNestingDepth(Integer.MAX_VALUE)
                      .maxNameLength(Integer.MAX_VALUE)
                      .maxNumberLength(Integer.MAX_VALUE)
                      .maxStringLength(Integer.MAX_VALUE)
                      .build())
              .build());

  /** Is shown each log, in no order. */
  interface LogReader {
    default boolean takesColumnLogs() {
      return true;
    }

    void startLog(String process) throws MisreadLogs;

    /** A {@code ts} comes as the text of its number, which loses no digit. */
    void addLine(JsonNode line) throws MisreadLogs;

    void endLog() throws MisreadLogs;
  }

  /** A log in a tar ends before the tar does. */
  private static final class UnclosedStream extends BufferedInputStream {
    UnclosedStream(InputStream content) {
      super(content);
    }

    @Override
    public void close() {
      // Whoever opened the file closes it.
    }
  }

  /** A file whose errors pass every decoder unchecked, so that none is taken for damage. */
  private static final class DiskStream extends FilterInputStream {
    DiskStream(Path file) throws IOException {
      super(Files.newInputStream(file));
    }

    @Override
    public int read() {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
    }

    @Override
    public int read(byte[] into, int from, int length) {
      try {
        return in.read(into, from, length);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** A link or a device has no content, though some programs state a size for it. */
  private static final class SizelessLinks extends TarArchiveInputStream {
    SizelessLinks(InputStream tar) {
      super(tar, "UTF-8");
    }

    @Override
    public TarArchiveEntry getNextEntry() throws IOException {
      if (getCurrentEntry() instanceof TarArchiveEntry last
          && last.getLinkFlag() >= TarConstants.LF_LINK
          && last.getLinkFlag() <= TarConstants.LF_FIFO) {
        setCurrentEntry(null); // The library would skip that size first.
      }
      return super.getNextEntry();
    }
  }

  private LogFiles() {}

  static void read(Path folderOrTar, LogReader reader) throws IOException, MisreadLogs {
    if (Files.isDirectory(folderOrTar)) {
      try (Stream<Path> paths = Files.list(folderOrTar)) {
        for (Path path : paths.filter(Files::isRegularFile).toList()) {
          if (LOG.matcher(path.getFileName().toString()).matches()) {
            try (InputStream content = open(path)) {
              readLog(path.getFileName().toString(), content, reader);
            }
          }
        }
      }
      return;
    }
    // A hard link stands for the latest earlier entry of its target's name, by its place here.
    Map<String, Integer> places = new HashMap<>();
    Map<Integer, List<String>> links = new HashMap<>();
    try (TarArchiveInputStream tar = openTar(folderOrTar)) {
      for (int place = 0; tar.getNextEntry() instanceof TarArchiveEntry entry; place++) {
        int content = entry.isLink() ? places.getOrDefault(pathOf(entry.getLinkName()), -1) : place;
        String path = pathOf(entry.getName());
        if (entry.isDirectory()) {
          continue;
        }
        if (path.contains(".jsonl") || path.contains(".cut") || path.endsWith("manifest.json")) {
          places.put(path, content);
        }
        if (LOG.matcher(path).matches()) {
          if (entry.isLink()) {
            links.computeIfAbsent(content, _ -> new ArrayList<>()).add(path);
          } else {
            readLog(path, tar, reader);
          }
        }
      }
    }
    if (!links.isEmpty()) {
      readLinks(folderOrTar, links, reader);
    }
  }

  private static InputStream open(Path log) throws IOException, MisreadLogs {
    Path tape = log.resolveSibling(log.getFileName() + ".tape");
    if (!log.toString().endsWith(".cut") || !Files.exists(tape)) {
      return new DiskStream(log);
    }
    byte[] tail = Files.readAllBytes(tape);
    byte[] start = Files.readAllBytes(log);
    try {
      return ColumnLogLines.withTape(start, tail);
    } catch (IOException e) {
      throw new MisreadLogs(log.getFileName() + ": " + e.getMessage());
    }
  }

  private static void readLinks(Path file, Map<Integer, List<String>> links, LogReader reader)
      throws IOException, MisreadLogs {
    try (TarArchiveInputStream tar = openTar(file)) {
      for (int place = 0; tar.getNextEntry() != null; place++) {
        if (links.containsKey(place)) {
          byte[] content = tar.readAllBytes();
          for (String name : links.get(place)) {
            readLog(name, new ByteArrayInputStream(content), reader);
          }
        }
      }
    }
  }

  private static String pathOf(String name) {
    return Stream.of(name.split("/"))
        .filter(it -> !it.isEmpty() && !it.equals("."))
        .collect(Collectors.joining("/", name.startsWith("/") ? "/" : "", ""));
  }

  private static TarArchiveInputStream openTar(Path file) throws IOException {
    InputStream raw = new BufferedInputStream(new DiskStream(file));
    return new SizelessLinks(isZstd(raw) ? new ZstdInputStream(raw) : raw);
  }

  private static boolean isZstd(InputStream file) throws IOException {
    file.mark(Integer.BYTES);
    byte[] start = file.readNBytes(Integer.BYTES);
    file.reset();
    return ZstdUtils.matches(start, start.length);
  }

  private static void readLog(String file, InputStream content, LogReader reader)
      throws IOException, MisreadLogs {
    InputStream raw = new UnclosedStream(content);
    boolean isColumnLog = LOG.matcher(file).replaceFirst("$3").startsWith("cut");
    if (isColumnLog && !reader.takesColumnLogs() || isAppleDouble(file, raw)) {
      return;
    }
    try (InputStream in = decompressed(raw, file)) {
      reader.startLog(LOG.matcher(file).replaceFirst("$2"));
      if (isColumnLog) {
        ColumnLogLines.read(in, reader);
      } else {
        readJson(in, reader);
      }
      reader.endLog();
    } catch (IOException e) {
      if (e instanceof ZstdIOException it && it.getErrorCode() == Zstd.errMemoryAllocation()) {
        throw new OutOfMemoryError("no native memory for zstd");
      }
      throw new MisreadLogs(
          file + ": " + String.valueOf(e.getMessage()).lines().findFirst().orElse(""));
    }
  }

  private static void readJson(InputStream in, LogReader reader) throws IOException, MisreadLogs {
    try (JsonParser parser = JSON.createParser(new SurrogateUnescaper(in))) {
      while (parser.nextToken() != null) {
        ObjectNode line = JSON.createObjectNode();
        for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
          parser.nextToken();
          if (key.equals("ts")) {
            line.put(key, parser.getText());
          } else {
            line.set(key, JSON.readValue(parser, JsonNode.class));
          }
        }
        reader.addLine(line);
      }
    }
  }

  /** Whether macOS has written this for another file's extended attributes. */
  private static boolean isAppleDouble(String file, InputStream content) throws IOException {
    if (!LOG.matcher(file).replaceFirst("$2").startsWith("._")) {
      return false;
    }
    content.mark(Integer.BYTES);
    byte[] start = content.readNBytes(Integer.BYTES);
    content.reset();
    return HexFormat.of().formatHex(start).equals("00051607");
  }

  private static InputStream decompressed(InputStream raw, String file) throws IOException {
    if (file.endsWith(".gz")) {
      return GzipCompressorInputStream.builder()
          .setInputStream(raw)
          .setDecompressConcatenated(true)
          .get();
    }
    return file.endsWith(".zst") ? new ZstdInputStream(wholeFrames(raw.readAllBytes())) : raw;
  }

  /** The library's stream takes a later frame that is cut off for a clean end. */
  private static InputStream wholeFrames(byte[] zstd) throws IOException {
    try {
      for (int at = 0; at < zstd.length; ) {
        at += (int) Zstd.findFrameCompressedSize(zstd, at);
      }
    } catch (ZstdException e) {
      throw new IOException("the compressed data is damaged or cut off", e);
    }
    return new ByteArrayInputStream(zstd);
  }
}
