package io.cutcheck.trace.files;

import io.cutcheck.trace.BadLogException;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.compression.Compression;
import io.cutcheck.trace.compression.RandomAccessBytes;
import io.cutcheck.trace.compression.SeekableZstd;
import io.cutcheck.trace.files.Archive.Entry;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.BiConsumer;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.apache.commons.compress.archivers.tar.TarConstants;
import org.apache.commons.compress.archivers.tar.TarUtils;

/**
 * An index of a tar file, which {@link TarCompression} may have compressed. Nothing is extracted,
 * so no path in it can reach the disk.
 *
 * <p>Commons Compress reads the headers of one entry at a time. Left to itself it would take a
 * missing end marker, or a zeroed header, for the end of the archive. That would silently give a
 * shorter run, so here the marker must be there, and only zeros after it.
 */
public final class TarArchive {
  private static final int BLOCK = TarConstants.DEFAULT_RCDSIZE;
  private static final int MOST_HEADER_BYTES = 1 << 18;
  private static final int MOST_PATH_CHARS = 1024;

  /** Hard links let a small tar name one large file many times. */
  public static final int MOST_EXPANSION = 16;

  public static final String COMPRESSED =
      "not a tar but a compressed file: decompress it, and compress each log instead";
  private static final byte[] ZEROS = new byte[1 << 14];

  private final RandomAccessBytes stored;
  private final long storedSize;
  private final Optional<SeekableZstd> frames;
  private final long fileSize;
  private final long mostPackingBytes;
  private final List<Long> boundaries = new ArrayList<>();
  private final List<Entry> entries = new ArrayList<>();
  private final Map<String, Entry> byPath = new HashMap<>();
  private final Set<String> foldersLikeLogs = new HashSet<>();
  private long position;
  private long contentBytes;
  private long packingBytes;

  /** Leaves the channel open. */
  TarArchive(FileChannel channel, Limits limits) throws IOException, RejectedRun {
    this(channel, limits, (_, _) -> {});
  }

  /** Also shows the listener every header, with its path. */
  public TarArchive(
      FileChannel channel, Limits limits, BiConsumer<String, TarArchiveEntry> listener)
      throws IOException, RejectedRun {
    this(RandomAccessBytes.of(channel), channel.size(), limits, listener);
  }

  private TarArchive(
      RandomAccessBytes stored,
      long storedSize,
      Limits limits,
      BiConsumer<String, TarArchiveEntry> listener)
      throws IOException, RejectedRun {
    this.stored = stored;
    this.storedSize = storedSize;
    this.frames = SeekableZstd.of(stored, storedSize);
    this.fileSize = frames.isPresent() ? frames.get().size() : storedSize;
    this.mostPackingBytes = limits.packingBytes(storedSize);
    try {
      while (!isZero(read(BLOCK))) {
        position -= BLOCK;
        long start = position;
        TarArchiveEntry header = readHeaders();
        packingBytes += position - start;
        header.setDataOffset(position);
        add(header);
        listener.accept(normalise(header.getName()), header);
        requireLittlePacking();
        Archive.requireFew(entries);
        if (contentBytes > MOST_EXPANSION * fileSize) {
          throw new RejectedRun(Problem.Code.TOO_LARGE, "the tar has too many hard links", null);
        }
      }
      packingBytes += fileSize - position;
      requireLittlePacking();
      readEnd();
      addFoldersLikeLogs();
    } catch (BadLogException fault) {
      String message =
          "not a tar, or a damaged one: near byte " + position + ", " + fault.getMessage();
      throw new RejectedRun(Problem.Code.MALFORMED, isCompressed() ? COMPRESSED : message, null);
    }
  }

  private void requireLittlePacking() throws RejectedRun {
    if (packingBytes > mostPackingBytes) {
      String message =
          "the tar's headers and compressed logs come to more than %d bytes, which is too many for its size and the limit on decompressed bytes"
              .formatted(mostPackingBytes);
      throw new RejectedRun(Problem.Code.TOO_LARGE, message, null);
    }
  }

  public static Archive open(Path file, Limits limits) throws IOException, RejectedRun {
    if (Files.exists(file) && !Files.isRegularFile(file)) {
      throw new IOException(file + " is a pipe or a device; save the tar to a file first");
    }
    FileChannel channel = FileChannel.open(file);
    try {
      return Archive.of(new TarArchive(channel, limits).entries, channel);
    } catch (IOException | RejectedRun | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  public static Archive open(byte[] tar, Limits limits) throws IOException, RejectedRun {
    return Archive.of(
        new TarArchive(RandomAccessBytes.of(tar), tar.length, limits, (_, _) -> {}).entries,
        () -> {});
  }

  private boolean isCompressed() throws IOException {
    String start = HexFormat.of().formatHex(stored.slice(0, storedSize).readNBytes(4));
    return frames.isEmpty() && (start.startsWith("1f8b") || start.equals("28b52ffd"));
  }

  /** Reads a header with the extensions before it, and moves to the entry's content. */
  private TarArchiveEntry readHeaders() throws IOException {
    long start = position;
    InputStream headers =
        bytes().unchecked().slice(start, Math.min(fileSize - start, MOST_HEADER_BYTES));
    try (var tar =
        new TarArchiveInputStream(headers, "UTF-8") {
          @Override
          protected byte[] readRecord() throws IOException {
            byte[] block = super.readRecord();
            boolean isHeader = getCurrentEntry() == null || !getCurrentEntry().isOldGNUSparse();
            if (block == null || isHeader && !TarUtils.verifyCheckSum(block)) {
              throw BadLogException.malformed("a header is cut off, or its checksum is wrong");
            }
            // Noted here, since the library reads on into the content of a sparse file.
            position = start + getBytesRead();
            return block;
          }
        }) {
      return Objects.requireNonNull(tar.getNextEntry());
    } catch (UncheckedIOException diskFailure) {
      throw diskFailure.getCause();
    } catch (BadLogException damage) {
      throw damage;
    } catch (IOException | RuntimeException _) {
      // The library's own words would quote the damaged bytes.
      throw BadLogException.malformed("a header can't be read");
    }
  }

  private void add(TarArchiveEntry header) {
    byte type = header.getLinkFlag();
    long size = type >= TarConstants.LF_LINK && type <= TarConstants.LF_FIFO ? 0 : header.getSize();
    long start = position;
    skip(size);
    String path = normalise(header.getName());
    noteFolderLikeALog(header.isDirectory() ? path + "/" : path);
    if (header.isDirectory()
        || OtherFiles.isBlank(path, size)
            && !header.isLink()
            && !header.isSparse()
            && !Archive.matters(path)) {
      return;
    }
    if (path.length() > MOST_PATH_CHARS) {
      if (Archive.matters(path)) {
        throw BadLogException.malformed("the path " + BadLogException.quote(path) + " is too long");
      }
      path = path.substring(path.length() - MOST_PATH_CHARS);
    }
    Entry entry = new Entry(path, 0, null);
    if (header.isLink()) {
      Entry target = byPath.getOrDefault(normalise(header.getLinkName()), entry);
      entry = new Entry(path, target.size(), target.content());
    } else if (!header.isSparse() && "07\0".indexOf(type) >= 0) {
      entry = new Entry(path, size, () -> bytes().slice(start, size));
      if (Archive.matters(path)) {
        boundaries.addAll(List.of(start, start + size));
      }
    }
    if (header.isSparse() && !Archive.isNameOfAPart(path)) {
      // Its holes read as zero bytes, and no more need be known of it.
      entry = new Entry(path, 1, () -> new ByteArrayInputStream(new byte[1]));
    }
    contentBytes += entry.size();
    if (LogName.of(entry.name()) instanceof LogName log && log.compression() != Compression.NONE) {
      packingBytes += entry.size();
    }
    entries.add(entry);
    byPath.put(path, entry);
  }

  /** Where a log could lie: at the top, or one folder down. */
  private void noteFolderLikeALog(String path) {
    int first = path.indexOf('/');
    for (int end : new int[] {first, path.indexOf('/', first + 1)}) {
      if (end > 0
          && end <= MOST_PATH_CHARS
          && foldersLikeLogs.size() <= Problem.MOST
          && Archive.isNoNameForAFolder(path.substring(0, end))) {
        foldersLikeLogs.add(path.substring(0, end));
      }
    }
  }

  /** Those that lie beside logs. The run's own folder may have any name. */
  private void addFoldersLikeLogs() {
    Set<String> homes = new HashSet<>();
    entries.stream()
        .filter(entry -> LogName.isLog(entry.name()))
        .forEach(log -> homes.add(log.folder()));
    for (String folder : foldersLikeLogs) {
      String mark = folder + Archive.LIKE_A_LOG;
      if (homes.contains(folder.substring(0, folder.lastIndexOf('/') + 1))
          && !byPath.containsKey(mark)) {
        entries.add(new Entry(mark, 0, InputStream::nullInputStream));
      }
    }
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

  private byte[] read(int size) throws IOException {
    long start = position;
    skip(size);
    return bytes().slice(start, size).readNBytes(size);
  }

  private RandomAccessBytes bytes() {
    return frames.isPresent() ? frames.get().newReader() : stored;
  }

  public boolean isSeekableZstd() {
    return frames.isPresent();
  }

  /** The positions in the tar at which the entries' contents start and end. */
  List<Long> boundaries() {
    return boundaries;
  }

  private void skip(long size) {
    if (Math.ceilDiv(size, BLOCK) > (fileSize - position) / BLOCK) {
      throw BadLogException.malformed("it is cut off");
    }
    position += Math.ceilDiv(size, BLOCK) * BLOCK;
  }

  private static boolean isZero(byte[] bytes) {
    return Arrays.equals(bytes, 0, bytes.length, ZEROS, 0, bytes.length);
  }

  public List<Entry> entries() {
    return entries;
  }
}
