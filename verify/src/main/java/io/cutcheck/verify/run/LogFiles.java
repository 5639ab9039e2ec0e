package io.cutcheck.verify.run;

import static io.cutcheck.verify.run.BadLogs.require;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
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

  private final Values values = new Values();
  private final SortedMap<String, Log> logs = new TreeMap<>();

  private interface Content {
    InputStream open() throws IOException;
  }

  private LogFiles() {}

  public static Run read(Path folderOrTar) throws IOException, BadLogs {
    Map<String, Content> files = new HashMap<>();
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
        Content earlier = entry.isFile() ? files.put(name, () -> tar.getInputStream(entry)) : null;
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

  private Run read(Map<String, Content> files) throws IOException, BadLogs {
    String folder = "";
    for (String path : new TreeMap<>(files).keySet()) {
      Matcher name = LOG.matcher(path);
      if (name.matches()) {
        folder = name.group(1) == null ? "" : name.group(1);
        Log log = new Log(path, values);
        require(logs.put(name.group(2), log) == null, path, "is a second log of its process");
        readLines(files.get(path), path, log::add);
      }
    }
    require(!logs.isEmpty(), "the run", "has no logs");
    if (files.containsKey(folder + MANIFEST)) {
      readLines(files.get(folder + MANIFEST), MANIFEST, this::checkManifest);
    } else {
      long ended = logs.values().stream().filter(log -> log.ended).count();
      require(
          ended == 0 || ended == logs.size(), "the run", "some logs have an end and some lack it");
    }
    return new LoggedRun(logs, values);
  }

  private interface LineReader {
    void add(JsonNode line) throws BadLogs;
  }

  private static void readLines(Content content, String file, LineReader reader)
      throws IOException, BadLogs {
    InputStream raw = new BufferedInputStream(content.open());
    try (raw;
        InputStream in = decompressed(raw, file);
        JsonParser parser = JSON.createParser(in)) {
      while (parser.nextToken() != null) {
        reader.add(JSON.readValue(parser, JsonNode.class));
      }
    } catch (IOException e) {
      throw new BadLogs(
          file + ": " + String.valueOf(e.getMessage()).lines().findFirst().orElse(""));
    }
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
    for (Map.Entry<String, Log> log : logs.entrySet()) {
      require(
          Log.is(counts.path(log.getKey()), log.getValue().events),
          MANIFEST,
          "disagrees with " + log.getValue().file);
    }
  }
}
