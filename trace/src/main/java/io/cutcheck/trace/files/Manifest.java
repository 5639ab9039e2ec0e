package io.cutcheck.trace.files;

import io.cutcheck.trace.BadLogException;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunTags;
import io.cutcheck.trace.SkewBound;
import io.cutcheck.trace.primitives.ByteWords;
import io.cutcheck.trace.text.JsonCursor;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The processes that a run should have, each with its number of events, and the run's tags.
 *
 * @param skew the run's own bound on clock skew, without trailing zeros
 */
public record Manifest(
    SortedMap<String, Long> events, Map<String, String> tags, Optional<BigDecimal> skew) {
  public static final String FILE = "manifest.json";

  public static Manifest read(Archive.Entry entry, Limits limits) throws IOException, RejectedRun {
    try (InputStream in = entry.content().open()) {
      if (entry.size() > limits.lineBytes()) {
        throw BadLogException.tooLarge(
            "the manifest is too long", "on a line's bytes", limits.lineBytes());
      }
      return parse(asOneLine(in.readNBytes((int) entry.size())));
    } catch (BadLogException fault) {
      throw new RejectedRun(List.of(fault.at(FILE, 0)));
    }
  }

  /** In JSON, a carriage return is legal exactly where a line feed is. */
  private static byte[] asOneLine(byte[] text) {
    byte[] line = Arrays.copyOf(text, text.length + 1 + ByteWords.SLACK);
    for (int i = 0; i < text.length; i++) {
      line[i] = text[i] == '\n' ? (byte) '\r' : text[i];
    }
    line[text.length] = '\n';
    return line;
  }

  private static Manifest parse(byte[] line) {
    var json = new JsonCursor();
    json.start(line, 0);
    SortedMap<String, Long> events = null;
    Map<String, String> tags = null;
    BigDecimal skew = null;
    BadLogException keys =
        BadLogException.malformed(
            "a manifest has the key \"processes\", and perhaps \"tags\" and \"skew\", once each");
    for (boolean more = json.openObject("the manifest"); more; more = json.more('}')) {
      String key = json.key().toString();
      if (key.equals("processes") && events == null) {
        events = processes(json);
      } else if (key.equals("tags") && tags == null) {
        tags = tags(json);
      } else if (key.equals("skew") && skew == null) {
        skew = skew(json, line);
      } else {
        throw keys;
      }
    }
    if (events == null) {
      throw keys;
    }
    json.endLine();
    return new Manifest(events, tags == null ? Map.of() : tags, Optional.ofNullable(skew));
  }

  private static BigDecimal skew(JsonCursor json, byte[] line) {
    json.peek();
    int start = json.position();
    json.skipNumber("\"skew\"");
    try {
      return SkewBound.parse(ByteWords.decode(line, start, json.position() - start));
    } catch (IllegalArgumentException e) {
      throw BadLogException.malformed(e.getMessage());
    }
  }

  private static Map<String, String> tags(JsonCursor json) {
    var tags = new TreeMap<String, String>();
    for (boolean more = json.openObject("\"tags\""); more; more = json.more('}')) {
      String key = json.key().toString();
      String value =
          switch (json.typeOfNext()) {
            case STRING -> json.string("a tag").toString();
            case INTEGER -> Long.toString(json.integer("a tag"));
            case BOOLEAN -> Boolean.toString(json.truth());
          };
      if (tags.put(key, value) != null) {
        throw BadLogException.repeatedKey(key);
      }
      if (RunTags.fault(tags).orElse(null) instanceof String fault) {
        throw BadLogException.malformed(fault);
      }
    }
    return tags;
  }

  private static SortedMap<String, Long> processes(JsonCursor json) {
    var events = new TreeMap<String, Long>();
    for (boolean more = json.openObject("\"processes\""); more; more = json.more('}')) {
      String process = json.key().toString();
      if (!RunFiles.isProcessName(process)) {
        throw BadLogException.malformed(BadLogException.quote(process) + " is no process name");
      }
      if (events.put(process, json.integer("a number of events")) != null) {
        throw BadLogException.repeatedKey(process);
      }
      if (events.size() > Archive.MOST_ENTRIES) {
        throw BadLogException.tooLarge(
            "too many processes", "on a manifest's entries", Archive.MOST_ENTRIES);
      }
    }
    return events;
  }

  /** The logs that are missing, and those that should not be there. */
  public List<Problem> compare(List<RunFiles.Log> logs) {
    var missing = new TreeMap<>(events);
    var problems = new ArrayList<Problem>();
    for (RunFiles.Log log : logs) {
      if (missing.remove(log.process()) == null) {
        problems.add(truncated("the manifest does not name process " + log.process(), log.file()));
      }
    }
    for (String process : missing.keySet()) {
      problems.add(truncated("the manifest names process " + process + ", which has no log", FILE));
    }
    return problems;
  }

  /** Null if the manifest agrees. */
  public Problem compare(String process, LogOutcome log) {
    long declared = events.get(process);
    int count = log.events();
    return declared == count
        ? null
        : truncated(
            "the manifest says " + declared + " events, but the log has " + count, log.file());
  }

  private static Problem truncated(String message, String file) {
    return new Problem(Problem.Code.TRUNCATED, message, file, 0);
  }
}
