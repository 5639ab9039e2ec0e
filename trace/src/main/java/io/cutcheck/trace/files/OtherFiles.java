package io.cutcheck.trace.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.trace.BadLogException;
import io.cutcheck.trace.Problem;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The rule on the files beside a run's logs. Unless a manifest says which logs there are, each must
 * be UTF-8 text with no zero byte and no key of a log, which encodes no log or archive and is not
 * named as one. Any other might be a log under a wrong name, or hold some, and a verdict without it
 * would be about a part of the run.
 */
public final class OtherFiles {
  /** It may be escaped within a string, and have quotes, spacing or colours before its colon. */
  private static final Pattern KEY =
      Pattern.compile(
          "(?:\"|\\\\u0022)(init|set|send|recv)\\\\{0,15}(?:\"|(?<=\\\\)u0022)"
              + "(?:[\\s\"]|\\e\\[[\\d;]{0,12}m){0,64}+:");

  /** Searching for these spares most text the pattern, which is several times slower. */
  private static final List<String> KEY_ENDS =
      List.of("init\"", "init\\", "set\"", "set\\", "send\"", "send\\", "recv\"", "recv\\");

  private static final int LONGEST_KEY_CHARS = 1024;
  private static final int CHUNK_CHARS = 1 << 14;
  private static final String NO_TEXT = "\0";

  private static final String ENCODED = "-----BEGIN PGP MESSAGE";

  /** Nothing but the file's name breaks the rule. */
  private static final String BY_NAME = "";

  private static final Pattern NAME_OF_AN_ARCHIVE =
      Pattern.compile(
          "(?i)\\.(tar|tgz|tzst|txz|tbz2?|zip|7z|rar|gz|zst|xz|bz2|lz4|br)"
              + "(\\.(gpg|pgp|age|enc|asc|b64))?\\z");

  private static final Pattern ADDED_BY_THE_SYSTEM =
      Pattern.compile(
          "(?is)(^|/)((\\._[^/]*|\\.DS_Store|(eh)?thumbs\\.db|desktop\\.ini)\\z"
              + "|(\\.Spotlight-V100|\\.fseventsd|\\.TemporaryItems|System Volume Information)/)");

  /**
   * A file that breaks the rule.
   *
   * @param evidence a few characters that break it in the same way
   */
  record Breach(String path, String evidence) {
    String message() {
      String fault =
          switch (evidence) {
            case NO_TEXT -> "is not UTF-8 text";
            case ENCODED -> "is encoded or encrypted text";
            case BY_NAME -> "is named like an archive";
            default -> "has " + evidence + " in it";
          };
      return fault
          + ", so it may hold a log that would be left out: rename it to <process>.jsonl if it is"
          + " one, add a manifest.json that names the run's processes, or give --ignore GLOB";
    }

    /** A tar with this in the file's place gets the same report, however large the file is. */
    Archive.Entry standIn() {
      byte[] bytes = evidence.getBytes(UTF_8);
      return new Archive.Entry(path, bytes.length, () -> new ByteArrayInputStream(bytes));
    }
  }

  private OtherFiles() {}

  /** Whether an operating system has put the file there. */
  public static boolean isExempt(String path) {
    return ADDED_BY_THE_SYSTEM.matcher(path).find();
  }

  /** Whether it is empty, and not by its name an archive that has lost what it held. */
  public static boolean isBlank(String path, long size) {
    return size == 0 && evidenceInName(path).isEmpty();
  }

  /** A few characters that break the rule as this file does. Empty if it keeps the rule. */
  public static Optional<String> evidenceIn(String path, InputStream file) throws IOException {
    return evidenceIn(file, () -> {}).or(() -> evidenceInName(path));
  }

  /** A name that is like a log's has a warning of its own. */
  private static Optional<String> evidenceInName(String path) {
    return NAME_OF_AN_ARCHIVE.matcher(path).find() && !Archive.matters(path)
        ? Optional.of(BY_NAME)
        : Optional.empty();
  }

  private static boolean mayHoldLogs(byte[] decoded) {
    return KEY.matcher(new String(decoded, ISO_8859_1)).find()
        || FileSignature.mayHoldLogs(() -> new ByteArrayInputStream(decoded));
  }

  private static Optional<String> evidenceIn(InputStream file, Runnable progressHook)
      throws IOException {
    Reader text = new InputStreamReader(file, UTF_8.newDecoder());
    char[] chunk = new char[CHUNK_CHARS];
    String window = "";
    String key = null;
    var start = new StringBuilder();
    try {
      // To the end even after a key, so that the answer does not depend on where the chunks end.
      for (int count = text.read(chunk); count >= 0; count = text.read(chunk)) {
        progressHook.run();
        window =
            window.substring(Math.max(0, window.length() - LONGEST_KEY_CHARS))
                + String.valueOf(chunk, 0, count);
        start.append(chunk, 0, Math.min(count, CHUNK_CHARS - start.length()));
        if (window.contains(NO_TEXT)) {
          return Optional.of(NO_TEXT);
        }
        Matcher found = KEY.matcher(window);
        if (key == null && KEY_ENDS.stream().anyMatch(window::contains) && found.find()) {
          key = '"' + found.group(1) + "\":";
        }
      }
      boolean isEncoded =
          key == null && EncodedText.mayHold(start.toString(), OtherFiles::mayHoldLogs);
      return Optional.ofNullable(isEncoded ? ENCODED : key);
    } catch (CharacterCodingException | BadLogException _) {
      return Optional.of(NO_TEXT);
    }
  }

  /** The first few among these files of the run, which are neither logs nor its manifest. */
  static List<Breach> breaches(List<Archive.Entry> files, Archive run, Runnable progressHook)
      throws IOException {
    var breaches = new ArrayList<Breach>();
    if (files.isEmpty() || run.hasManifest()) {
      return breaches;
    }
    // A link to a log is no other file, and many links to one file cost one reading.
    var known = new HashMap<Archive.Content, Optional<String>>();
    var logs = new HashSet<Archive.Content>();
    for (Archive.Entry entry : run.entries()) {
      if (LogName.isLog(entry.name())) {
        logs.add(entry.content());
      }
    }
    for (Archive.Entry file : files) {
      if (breaches.size() == Problem.MOST
          || file.content() == null
          || isExempt(file.path())
          || logs.contains(file.content())) {
        continue;
      }
      if (!known.containsKey(file.content())) {
        try (InputStream in = file.content().open()) {
          known.put(file.content(), evidenceIn(in, progressHook));
        }
      }
      known
          .get(file.content())
          .or(() -> evidenceInName(file.path()))
          .ifPresent(it -> breaches.add(new Breach(file.path(), it)));
    }
    return breaches;
  }
}
