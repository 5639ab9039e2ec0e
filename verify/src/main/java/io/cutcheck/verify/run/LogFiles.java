package io.cutcheck.verify.run;

import static io.cutcheck.verify.run.BadLogs.require;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdInputStream;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarFile;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/**
 * The checker's own reader of a folder or a tar, which shares no code with the one that makes
 * traces. It refuses whatever would change the meaning of a run, but is not a full validator.
 */
public final class LogFiles {
  private static final Pattern LOG = Pattern.compile("(.*/)?([^/]*)\\.jsonl(|\\.zst|\\.gz)");
  private static final String MANIFEST = "manifest.json";
  private static final ObjectMapper JSON =
      new ObjectMapper(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder()
                      .maxNestingDepth(Integer.MAX_VALUE)
                      .maxNameLength(Integer.MAX_VALUE)
                      .maxNumberLength(Integer.MAX_VALUE)
                      .maxStringLength(Integer.MAX_VALUE)
                      .build())
              .build());

  private final ValueCodes values = new ValueCodes();
  private final SortedMap<String, ParsedLog> logs = new TreeMap<>();
  private final SortedMap<String, LoggedMap> maps = new TreeMap<>();

  private interface FileContent {
    InputStream open() throws IOException;
  }

  private LogFiles() {}

  public static Run read(Path folderOrTar) throws IOException, BadLogs {
    Map<String, FileContent> files = new HashMap<>();
    if (Files.isDirectory(folderOrTar)) {
      try (Stream<Path> paths = Files.list(folderOrTar)) {
        paths
            .filter(Files::isRegularFile)
            .forEach(
                path -> files.put(path.getFileName().toString(), () -> Files.newInputStream(path)));
      }
      return new LogFiles().read(files);
    }
    try (TarFile tar = openTar(folderOrTar)) {
      for (TarArchiveEntry entry : tar.getEntries()) {
        String name = entry.getName().replaceAll("^(\\.?/)+", "");
        FileContent earlier =
            entry.isFile() ? files.put(name, () -> tar.getInputStream(entry)) : null;
        require(earlier == null || !LOG.matcher(name).matches(), name, "is in the tar twice");
      }
      return new LogFiles().read(files);
    }
  }

  private static TarFile openTar(Path path) throws IOException, BadLogs {
    // A file that we can't open is our failure; one that we can't parse is the run's.
    Files.newInputStream(path).close();
    try {
      return new TarFile(path);
    } catch (IOException e) {
      throw new BadLogs("not a whole tar: " + e.getMessage());
    }
  }

  private Run read(Map<String, FileContent> files) throws IOException, BadLogs {
    String folder = "";
    SortedMap<String, String> paths = new TreeMap<>();
    for (String path : new TreeMap<>(files).keySet()) {
      Matcher name = LOG.matcher(path);
      if (name.matches()) {
        folder = name.group(1) == null ? "" : name.group(1);
        require(paths.put(name.group(2), path) == null, path, "is a second log of its process");
      }
    }
    for (Map.Entry<String, String> path : paths.entrySet()) {
      ParsedLog log = new ParsedLog(path.getValue(), logs.size(), values, maps);
      logs.put(path.getKey(), log);
      readLines(files.get(log.file), log.file, log::add);
    }
    for (Map.Entry<String, LoggedMap> map : maps.entrySet()) {
      String name = map.getKey();
      require(map.getValue().isSeenAsObject(), name, "is set to null, and is nowhere a map");
      require(!values.variableTypes.containsKey(name), name, "is both a map and a plain variable");
    }
    require(!logs.isEmpty(), "the run", "has no logs");
    if (files.containsKey(folder + MANIFEST)) {
      readLines(files.get(folder + MANIFEST), MANIFEST, this::checkManifest);
    } else {
      long ended = logs.values().stream().filter(log -> log.ended).count();
      require(
          ended == 0 || ended == logs.size(), "the run", "some logs have an end and some lack it");
    }
    return new LoggedRun(logs, values, maps);
  }

  private interface LineReader {
    void add(JsonNode line) throws BadLogs;
  }

  private static void readLines(FileContent content, String file, LineReader reader)
      throws IOException, BadLogs {
    InputStream raw = new BufferedInputStream(content.open());
    try (raw;
        InputStream in = decompressed(raw, file);
        JsonParser parser = JSON.createParser(new SurrogateUnescaper(in))) {
      while (parser.nextToken() != null) {
        reader.add(readLine(parser, file));
      }
    } catch (IOException e) {
      throw new BadLogs(
          file + ": " + String.valueOf(e.getMessage()).lines().findFirst().orElse(""));
    }
  }

  /** Reads one JSON value, but keeps an event's {@code ts} as text, which loses no digit. */
  private static JsonNode readLine(JsonParser parser, String file) throws IOException, BadLogs {
    require(parser.isExpectedStartObjectToken(), file, "a line is no object");
    ObjectNode line = JSON.createObjectNode();
    for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
      boolean number = parser.nextToken().isNumeric();
      if (key.equals("ts") && !file.equals(MANIFEST)) {
        require(number, file, "ts is no number");
        line.put(key, parser.getText());
      } else {
        line.set(key, JSON.readValue(parser, JsonNode.class));
      }
    }
    return line;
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

  private void checkManifest(JsonNode manifest) throws BadLogs {
    JsonNode counts = manifest.path("processes");
    require(counts.size() == logs.size(), MANIFEST, "does not name the processes that have logs");
    for (Map.Entry<String, ParsedLog> log : logs.entrySet()) {
      require(
          ParsedLog.is(counts.path(log.getKey()), log.getValue().events),
          MANIFEST,
          "disagrees with " + log.getValue().file);
    }
  }
}
