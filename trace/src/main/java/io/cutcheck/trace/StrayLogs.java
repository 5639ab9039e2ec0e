package io.cutcheck.trace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.apache.commons.compress.archivers.ArchiveEntry;
import org.apache.commons.compress.archivers.ArchiveInputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.apache.commons.compress.archivers.tar.TarConstants;
import org.apache.commons.compress.archivers.zip.ZipArchiveInputStream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.apache.commons.io.input.ProxyInputStream;

/**
 * Finds the files of a run that are not named as logs, but are logs or hold some. A verdict without
 * them would be about a part of the run. A copy of a log that the run has is no such file.
 */
final class StrayLogs {
  private static final Pattern ARCHIVE_NAME =
      Pattern.compile(
          "(?i)\\.(tar(\\.(gz|zst|xz|bz2|lz4|br))?|tgz|tzst|txz|tbz2?|zip|7z|rar)(\\.(gpg|pgp|age|enc))?$");
  private static final Pattern DOCUMENT_NAME = Pattern.compile("(?i)\\.(md|rst|adoc)$");
  private static final String STREAM = "(?i:stdout|stderr|output|console|json)";
  private static final String EXTENSIONS = "(?i:(\\.(txt|log|out))?(\\.(gz|zst))?)$";
  private static final List<Pattern> OUTPUT_NAMES =
      List.of(
          Pattern.compile("(?:^|/)([^/]+)[-_/]" + STREAM + EXTENSIONS),
          Pattern.compile("(?:^|/)" + STREAM + "[-_.]([^/]+?)" + EXTENSIONS));
  private static final int MOST_KEPT_HASHES = 1 << 24;
  private static final int MOST_VARIABLE_CHARS = 1 << 21;
  private static final int MOST_NESTED_ARCHIVES = 4;
  private static final long FREE_BYTES = 1 << 30;

  /** The most that gzip reaches, as on output that repeats one line. */
  private static final int MOST_EXPANSION = 1032;

  /** The library keeps an entry's headers in memory. A zip's directory counts as headers too. */
  private static final int MOST_HEADER_BYTES = 16 << 20;

  private final Map<String, Archive.Entry> logsByProcess = new HashMap<>();
  private final Set<Archive.Content> read = new HashSet<>();
  private final Set<String> budgeted = new HashSet<>();
  private final Map<String, long[]> hashesByPath = new HashMap<>();
  private final Set<String> variables = new HashSet<>();
  private final List<Archive.Entry> unsearched = new ArrayList<>();
  private final Runnable progressHook;
  private long hashesLeft = MOST_KEPT_HASHES;
  private int variableCharsLeft = MOST_VARIABLE_CHARS;
  private long bytesLeft = FREE_BYTES;

  private StrayLogs(Archive run, Runnable progressHook) {
    this.progressHook = progressHook;
    for (Archive.Entry entry : run.entries()) {
      if (Compression.of(entry.name()) instanceof Compression kind && entry.content() != null) {
        logsByProcess.put(kind.processOf(entry.name()), entry);
        read.add(entry.content());
        unsearched.add(entry);
      }
    }
  }

  /** The paths of those that hold other logs than the run's, or can't be shown not to. */
  static List<String> among(List<Archive.Entry> files, Archive run, Runnable progressHook)
      throws IOException {
    var search = new StrayLogs(run, progressHook);
    var paths = new ArrayList<String>();
    try {
      for (Archive.Entry file : files) {
        if (paths.size() < Problem.MOST && search.isStray(file)) {
          paths.add(file.path());
        }
      }
    } catch (UncheckedIOException diskFailure) {
      throw diskFailure.getCause();
    }
    return paths;
  }

  /** If it is none by its content, it has lost what it held. */
  static boolean isNamedAsAnArchive(String name) {
    return ARCHIVE_NAME.matcher(name).find();
  }

  private boolean isStray(Archive.Entry file) {
    if (file.content() == null || read.contains(file.content()) || isBackup(file)) {
      return false;
    }
    bytesLeft += MOST_EXPANSION * file.size();
    try {
      return holdsOtherLogs(file.path(), open(file), 0);
    } catch (IOException
        | BadLogException
        | IllegalArgumentException
        | IndexOutOfBoundsException
        | ArithmeticException _) {
      return true;
    }
  }

  /** As {@code n1.jsonl.bak} beside {@code n1.jsonl}, which earns a warning. */
  private boolean isBackup(Archive.Entry file) {
    return namesakeOf(file.name()) instanceof Archive.Entry log
        && file.path().startsWith(Compression.of(log.name()).processOf(log.path()) + ".jsonl");
  }

  /** The log of the process whose name is the file's, but for suffixes. Null if there is none. */
  private Archive.Entry namesakeOf(String name) {
    for (int dot = name.length(); dot > 0; dot = name.lastIndexOf('.', dot - 1)) {
      if (logsByProcess.get(name.substring(0, dot)) instanceof Archive.Entry log) {
        return log;
      }
    }
    return null;
  }

  private boolean holdsOtherLogs(String path, InputStream file, int depth) throws IOException {
    String name = nameOf(path);
    try (FileContent content = FileContent.of(file)) {
      var plain = new Metered(content.plain());
      return switch (content.kind()) {
        case LOG -> !isCopy(writerOf(path), plain);
        case ARCHIVE -> depth == MOST_NESTED_ARCHIVES || hasOtherLogs(plain, depth + 1);
        case FOREIGN, DAMAGED -> true;
        case ONLY_INIT ->
            writerOf(path) != null || Archive.matters(name)
                ? !isCopy(writerOf(path), plain)
                : logsMentionAny(content.initialNames());
        case IDLE ->
            isNamedAsAnArchive(name)
                || (Compression.of(name) == null
                    ? hasOtherLines(path, plain)
                    : !isCopy(namesakeOf(name), plain));
        case NO_LOG -> isNamedAsAnArchive(name) || hasOtherLines(path, plain);
        case PROGRAM -> isNamedAsAnArchive(name);
      };
    }
  }

  /**
   * Text may quote the logs. Processes may log the very same lines, so what may be a whole log must
   * be its namesake's, or begin all of them.
   */
  private boolean hasOtherLines(String path, InputStream plain) throws IOException {
    if (DOCUMENT_NAME.matcher(path).find()) {
      return false;
    }
    EmbeddedLines lines = EmbeddedLines.ofText(plain, this::logsMentionAny);
    if (bytesLeft < 0) {
      return true;
    }
    if (!lines.showALog()) {
      return false;
    }
    Archive.Entry own = writerOf(path);
    if (own != null) {
      match(lines, own);
      if (lines.areInThatLog()) {
        return false;
      }
    }
    for (Archive.Entry log : logsByProcess.values()) {
      if (!log.equals(own)) {
        match(lines, log);
      }
    }
    boolean isOfAll =
        own == null ? lines.beginEachOfSeveralLogs() : lines.areAllEventsOfSeveralLogs();
    return !lines.areInThoseLogs() || lines.mayBeAWholeLog() && !isOfAll;
  }

  /** Its namesake, also for {@code stdout-n1.txt} and {@code n1/stdout}. Null if there is none. */
  private Archive.Entry writerOf(String path) {
    Archive.Entry log = namesakeOf(nameOf(path));
    for (Pattern form : OUTPUT_NAMES) {
      Matcher name = form.matcher(path);
      if (log == null && name.find()) {
        log = logsByProcess.get(name.group(1));
      }
    }
    return log;
  }

  private static String nameOf(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  /** Reads the log only the first time, if there is room for its hashes. */
  private void match(EmbeddedLines lines, Archive.Entry log) throws IOException {
    LongConsumer matcher = lines.matcher();
    if (hashesByPath.get(log.path()) instanceof long[] known) {
      for (long hash : known) {
        matcher.accept(hash);
      }
      return;
    }
    LongStream.Builder kept = LongStream.builder();
    try (FileContent content = contentOf(log)) {
      EmbeddedLines.hash(new Metered(content.plain()), matcher.andThen(hash -> keep(hash, kept)));
    }
    if (hashesLeft >= 0) {
      hashesByPath.put(log.path(), kept.build().toArray());
    }
  }

  private void keep(long hash, LongStream.Builder kept) {
    hashesLeft--;
    if (hashesLeft >= 0) {
      kept.add(hash);
    }
  }

  private FileContent contentOf(Archive.Entry log) {
    if (budgeted.add(log.path())) {
      bytesLeft += MOST_EXPANSION * log.size();
    }
    return FileContent.of(open(log));
  }

  /** A process shares some variable with the others, and settings don't. */
  private boolean logsMentionAny(List<String> names) {
    while (!unsearched.isEmpty() && Collections.disjoint(variables, names)) {
      try (FileContent content = contentOf(unsearched.getFirst())) {
        variableCharsLeft =
            FileContent.addVariables(new Metered(content.plain()), variables, variableCharsLeft);
      } catch (IOException _) {
        return true;
      }
      unsearched.removeFirst();
    }
    return names.isEmpty() || variableCharsLeft < 0 || !Collections.disjoint(variables, names);
  }

  private boolean hasOtherLogs(Metered archive, int depth) throws IOException {
    var plain = new BufferedInputStream(archive);
    try (ArchiveInputStream<?> entries = entriesOf(plain)) {
      while (archive.nextOf(entries) instanceof ArchiveEntry entry) {
        var content = new Metered(entries);
        if (holdsOtherLogs(entry.getName(), CloseShieldInputStream.wrap(content), depth)) {
          return true;
        }
        IOUtils.consume(content);
      }
      // The library ends a tar at its first zeroed header, whatever follows.
      boolean goesOn = !isAllZeros(plain) && entries instanceof TarArchiveInputStream;
      return goesOn || !archive.hasEndOf(entries);
    }
  }

  /** Reads all of it. */
  private static boolean isAllZeros(InputStream rest) throws IOException {
    byte[] zeros = new byte[IOUtils.DEFAULT_BUFFER_SIZE];
    byte[] chunk = zeros.clone();
    boolean all = true;
    for (int count = 0; count >= 0; count = rest.read(chunk)) {
      all &= Arrays.equals(chunk, 0, count, zeros, 0, count);
    }
    return all;
  }

  private static ArchiveInputStream<?> entriesOf(BufferedInputStream plain) throws IOException {
    plain.mark(Integer.BYTES);
    byte[] magic = plain.readNBytes(Integer.BYTES);
    plain.reset();
    return ZipArchiveInputStream.matches(magic, magic.length)
        ? new ZipArchiveInputStream(plain, "UTF-8", true, true)
        : new TarArchiveInputStream(plain, TarConstants.DEFAULT_RCDSIZE, "UTF-8");
  }

  private static boolean isCopy(Archive.Entry log, InputStream plain) throws IOException {
    if (log == null) {
      return false;
    }
    try (FileContent own = FileContent.of(open(log))) {
      return IOUtils.contentEquals(own.plain(), plain);
    }
  }

  /** Its failures are unchecked, so that this machine's are not taken for damage in the file. */
  private static InputStream open(Archive.Entry file) {
    try {
      return new ProxyInputStream(file.content().open()) {
        @Override
        protected void handleIOException(IOException e) {
          throw new UncheckedIOException(e);
        }
      };
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Bounds the work that a small file can cause. */
  private final class Metered extends ProxyInputStream {
    private final byte[] tail = new byte[1024];
    private long headerBytesLeft = Long.MAX_VALUE;

    Metered(InputStream plain) {
      super(plain);
    }

    ArchiveEntry nextOf(ArchiveInputStream<?> entries) throws IOException {
      bytesLeft -= IOUtils.DEFAULT_BUFFER_SIZE;
      headerBytesLeft = MOST_HEADER_BYTES;
      ArchiveEntry next = entries.getNextEntry();
      headerBytesLeft = Long.MAX_VALUE;
      return next;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      int count = super.read(into, offset, length);
      int kept = Math.clamp(count, 0, tail.length);
      System.arraycopy(tail, kept, tail, 0, tail.length - kept);
      System.arraycopy(into, offset + Math.max(0, count - kept), tail, tail.length - kept, kept);
      return count;
    }

    @Override
    public int read(byte[] into) throws IOException {
      return read(into, 0, into.length);
    }

    /** The library takes an archive that is cut off in a header for a whole one. */
    boolean hasEndOf(ArchiveInputStream<?> entries) {
      return entries instanceof ZipArchiveInputStream
          ? new String(tail, ISO_8859_1).contains("PK\5\6")
          : Arrays.equals(tail, new byte[tail.length]);
    }

    @Override
    protected void afterRead(int bytes) throws IOException {
      progressHook.run();
      bytesLeft -= bytes;
      headerBytesLeft -= Math.max(0, bytes);
      if (bytesLeft < 0 || headerBytesLeft < 0) {
        throw new IOException("it unpacks to too much");
      }
    }
  }
}
