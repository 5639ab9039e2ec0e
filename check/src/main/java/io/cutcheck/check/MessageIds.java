package io.cutcheck.check;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.LogLine;
import io.cutcheck.trace.LogLines;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Reads messages' ids again from the logs, since a trace keeps none. Each costs a log's reading.
 */
public final class MessageIds {
  static final MessageIds NONE = new MessageIds((_, _) -> List.of());

  private static final JsonFactory JSON = new JsonFactory();

  /** Gives the line of one event, as {@link LogLines} does. */
  public interface Lines {
    List<LogLine> of(int process, int event) throws RejectedRun, IOException;
  }

  private final Lines lines;

  public MessageIds(Lines lines) {
    this.lines = lines;
  }

  public static MessageIds in(RunSource logs, Limits limits) {
    return new MessageIds((process, event) -> LogLines.read(logs, limits, process, event, event));
  }

  /** Nothing if the log can no longer be read, or the line is cut short before that id. */
  Optional<String> firstReceivedBy(int process, int event) {
    try {
      List<LogLine> found = lines.of(process, event);
      return found.isEmpty() ? Optional.empty() : firstReceivedIn(found.getFirst().text());
    } catch (RejectedRun | IOException _) {
      return Optional.empty();
    }
  }

  private static Optional<String> firstReceivedIn(String line) throws IOException {
    try (JsonParser json = JSON.createParser(line)) {
      json.nextToken();
      for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
        if (json.nextToken() == JsonToken.START_ARRAY && key.equals("recv")) {
          return Optional.ofNullable(json.nextTextValue());
        }
        json.skipChildren();
      }
      return Optional.empty();
    }
  }
}
