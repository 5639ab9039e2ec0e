package io.cutcheck.trace;

import static io.cutcheck.trace.TarHeader.BLOCK;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;

/**
 * An index of a tar file, which {@link TarCompression} may have compressed. Nothing is extracted,
 * so no path in it can reach the disk.
 *
 * <p>General tar readers take a missing end marker, or a zeroed header, for the end of the archive.
 * Here that would silently give a shorter run, so the marker must be there, and only zeros after
 * it.
 */
final class TarArchive implements Archive {
  private static final int MOST_EXTENSION_BYTES = 1 << 20;
  private static final int MOST_PATH_CHARS = 1024;

  /** Hard links let a small tar name one large file many times. */
  private static final int MOST_EXPANSION = 16;

  private static final String COMPRESSED =
      "not a tar but a compressed file: decompress it, and compress each log instead";
  private static final byte[] ZEROS = new byte[1 << 14];

  private final FileChannel channel;
  private final Optional<SeekableZstd> frames;
  private final long fileSize;
  private final List<Long> boundaries = new ArrayList<>();
  private final List<Entry> entries = new ArrayList<>();
  private final Map<String, Entry> byPath = new HashMap<>();
  private long position;

  private long contentBytes;

  private TarArchive(FileChannel channel) throws IOException {
    this.channel = channel;
    this.frames = SeekableZstd.of(channel);
    this.fileSize = frames.isPresent() ? frames.get().size() : channel.size();
  }

  static TarArchive open(Path file) throws IOException, RejectedRun {
    if (Files.exists(file) && !Files.isRegularFile(file)) {
      throw new IOException(file + " is a pipe or a device; save the tar to a file first");
    }
    FileChannel channel = FileChannel.open(file);
    try {
      var tar = new TarArchive(channel);
      tar.index();
      return tar;
    } catch (IOException | RejectedRun | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  private void index() throws IOException, RejectedRun {
    try {
      while (readEntry()) {
        if (entries.size() > MOST_ENTRIES) {
          throw Archive.tooManyEntries();
        }
        if (contentBytes > MOST_EXPANSION * fileSize) {
          String message = "the tar has too many hard links";
          throw new RejectedRun(Problem.Code.TOO_LARGE, message, null);
        }
      }
      readEnd();
    } catch (BadLogException fault) {
      String message =
          "not a tar, or a damaged one: near byte " + position + ", " + fault.getMessage();
      throw new RejectedRun(Problem.Code.MALFORMED, isCompressed() ? COMPRESSED : message, null);
    }
  }

  private boolean isCompressed() throws IOException {
    String start =
        HexFormat.of().formatHex(new FileSlice(channel, 0, channel.size()).readNBytes(4));
    return frames.isEmpty() && (start.startsWith("1f8b") || start.equals("28b52ffd"));
  }

  /** Reads a header with the extensions before it; false at the first block of the end marker. */
  private boolean readEntry() throws IOException {
    var extended = new HashMap<String, String>();
    for (boolean first = true; ; first = false) {
      byte[] block = read(BLOCK);
      if (first && isZero(block)) {
        return false;
      }
      TarHeader header = TarHeader.parse(block);
      switch (header.type()) {
        case 'x', 'X' -> {
          extended.clear();
          extended.putAll(TarHeader.paxRecords(extension(header)));
        }
        case 'L' -> extended.put("path", TarHeader.text(extension(header), 0, (int) header.size()));
        case 'K' ->
            extended.put("linkpath", TarHeader.text(extension(header), 0, (int) header.size()));
        default -> {
          add(header, extended);
          return true;
        }
      }
    }
  }

  private void add(TarHeader header, Map<String, String> extended) {
    String written =
        extended.getOrDefault("GNU.sparse.name", extended.getOrDefault("path", header.path()));
    long stated =
        extended.containsKey("size") ? TarHeader.decimal(extended.get("size")) : header.size();
    long size = header.type() >= '1' && header.type() <= '6' ? 0 : stated;
    long start = position;
    skip(size);
    String path = normalise(written);
    if (header.type() == '5'
        || header.type() == 'g'
        || written.endsWith("/")
        || !Archive.matters(path)) {
      return;
    }

    if (path.length() > MOST_PATH_CHARS) {
      throw BadLogException.malformed("the path " + BadLogException.quote(path) + " is too long");
    }
    boolean sparse = extended.keySet().stream().anyMatch(key -> key.startsWith("GNU.sparse."));
    Entry entry = new Entry(path, 0, null);
    if (header.type() == '1') {
      Entry target =
          byPath.getOrDefault(
              normalise(extended.getOrDefault("linkpath", header.linkTarget())), entry);
      entry = new Entry(path, target.size(), target.content());
    } else if (!sparse && "07\0".indexOf(header.type()) >= 0) {
      entry = new Entry(path, size, () -> slice(start, size));
      boundaries.addAll(List.of(start, start + size));
    }
    contentBytes += entry.size();
    entries.add(entry);
    byPath.put(path, entry);
  }

  private static String normalise(String path) {
    var parts = new StringJoiner("/", path.startsWith("/") ? "/" : "", "");
    for (String part : path.split("/")) {
      if (!part.isEmpty() && !part.equals(".")) {
        parts.add(part);
      }
    }
    return parts.toString();
  }

  private void readEnd() throws IOException {
    do {
      if (!isZero(read(Math.clamp(fileSize - position, 1, ZEROS.length)))) {
        throw BadLogException.malformed("there is data after its end marker");
      }
    } while (position < fileSize);
  }

  private byte[] extension(TarHeader header) throws IOException {
    if (header.size() > MOST_EXTENSION_BYTES) {
      throw BadLogException.malformed("an extended header has " + header.size() + " bytes");
    }
    return read((int) header.size());
  }

  private byte[] read(int size) throws IOException {
    long start = position;
    skip(size);
    return slice(start, size).readNBytes(size);
  }

  private InputStream slice(long start, long size) {
    return frames.isPresent()
        ? frames.get().slice(start, size)
        : new FileSlice(channel, start, size);
  }

  boolean isSeekableZstd() {
    return frames.isPresent();
  }

  /** The positions in the tar at which the entries' contents start and end. */
  List<Long> boundaries() {
    return boundaries;
  }

  private void skip(long size) {
    long padded = (size + BLOCK - 1) / BLOCK * BLOCK;
    if (padded > fileSize - position) {
      throw BadLogException.malformed("it is cut off");
    }
    position += padded;
  }

  private static boolean isZero(byte[] bytes) {
    return Arrays.equals(bytes, 0, bytes.length, ZEROS, 0, bytes.length);
  }

  @Override
  public List<Entry> entries() {
    return entries;
  }

  @Override
  public boolean mayHaveTopFolder() {
    return true;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
