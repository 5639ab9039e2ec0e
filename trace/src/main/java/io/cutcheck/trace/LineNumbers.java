package io.cutcheck.trace;

import java.util.Arrays;
import java.util.List;

/** The file and line of every event. Only events that don't follow the last line are recorded. */
final class LineNumbers {
  private final List<String> files;
  private final int[] events;
  private final long[] lines;

  private LineNumbers(List<String> files, int[] events, long[] lines) {
    this.files = List.copyOf(files);
    this.events = events;
    this.lines = lines;
  }

  static LineNumbers merge(List<PartialTrace> parts, Events numbering, List<String> files) {
    int count = 0;
    for (PartialTrace part : parts) {
      count += part.lineNumbers.flush().size();
    }
    int[] events = new int[count];
    long[] lines = new long[count];
    int size = 0;
    for (PartialTrace part : parts) {
      for (var batch = part.lineNumbers.jumps.batches(); batch.next(); ) {
        for (int i = 0; i < batch.count; i++) {
          int event = numbering.first(part.firstProcess) + batch.positions[i];
          size += size > 0 && events[size - 1] == event ? 0 : 1;
          events[size - 1] = event;
          lines[size - 1] = batch.values[i];
        }
      }
    }
    return new LineNumbers(files, Arrays.copyOf(events, size), Arrays.copyOf(lines, size));
  }

  String fileOf(int process) {
    return files.get(process);
  }

  long lineOf(int event) {
    int found = Arrays.binarySearch(events, event);
    int jump = found >= 0 ? found : -found - 2;
    return lines[jump] + event - events[jump];
  }

  long memoryBytes() {
    return 12L * events.length + 64L * files.size();
  }

  /** The line numbers of a {@link PartialTrace}. */
  static final class Builder {
    private final EntryBuffer jumps;
    private int lastEvent;
    private long lastLine;

    Builder(SlabAllocator allocator) {
      jumps = new EntryBuffer(allocator);
    }

    /** The event is on this line, unless a later call names it again; those after it follow it. */
    void add(int event, long line) {
      if (event != lastEvent) {
        flush();
      }
      lastEvent = event;
      lastLine = line;
    }

    private EntryBuffer flush() {
      jumps.add(lastEvent, lastLine);
      return jumps;
    }
  }
}
