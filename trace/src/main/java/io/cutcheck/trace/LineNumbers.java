package io.cutcheck.trace;

import java.util.Arrays;
import java.util.List;

/** The file and line of every event. Only events that don't follow the last line are recorded. */
final class LineNumbers {
  private final List<String> files;
  private final long[] events;
  private final long[] lines;

  private LineNumbers(List<String> files, long[] events, long[] lines) {
    this.files = List.copyOf(files);
    this.events = events;
    this.lines = lines;
  }

  String fileOf(int process) {
    return files.get(process);
  }

  long lineOf(int event) {
    int found = Arrays.binarySearch(events, event);
    int jump = found >= 0 ? found : -found - 2;
    return lines[jump] + event - events[jump];
  }

  static final class Builder {
    private final LongBlockList events = new LongBlockList();
    private final LongBlockList lines = new LongBlockList();
    private int lastEvent;
    private long lastLine;

    /** The event is on this line, unless a later call names it again; those after it follow it. */
    void add(int event, long line) {
      if (event != lastEvent) {
        flush();
      }
      lastEvent = event;
      lastLine = line;
    }

    private void flush() {
      events.add(lastEvent);
      lines.add(lastLine);
    }

    LineNumbers build(List<String> files) {
      flush();
      return new LineNumbers(files, events.drain(), lines.drain());
    }
  }

  long memoryBytes() {
    return 16L * events.length + 64L * files.size();
  }
}
