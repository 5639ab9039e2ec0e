package io.cutcheck.trace.json;

import io.cutcheck.trace.Timestamps;
import io.cutcheck.trace.partial.ColumnBuilder;
import io.cutcheck.trace.partial.LineSink;
import io.cutcheck.trace.partial.MapBuilder;
import io.cutcheck.trace.partial.PartialTrace;
import io.cutcheck.trace.partial.ShapeStep;
import io.cutcheck.trace.primitives.ByteWords;
import io.cutcheck.trace.text.JsonCursor;
import io.cutcheck.trace.text.JsonString;
import io.cutcheck.trace.text.StringTable;

/**
 * The fast way through a log: follows the {@link ShapeLearner} learnt so far, and gives the values
 * to the sink as it goes. Where it can't go on, {@link LineParser} reads the line again and passes
 * over the values that are done, so nothing ever has to be undone.
 */
public final class FastLineParser {
  private static final int STUCK = -1;

  /**
   * One line in 128 moves its steps to the front of their lists, so common ones are tried first.
   */
  private static final int SAMPLING_MASK = 127;

  private static final long TRUE = 0x65757274L;
  private static final long FALSE = 0x65736c6166L;
  private static final int[] POWERS_OF_TEN = {
    1, 10, 100, 1000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000
  };

  /** A number below this starts with a zero, which JSON forbids. */
  private static final int[] LEAST_OF_LENGTH = {0, 0, 10, 100, 1000, 10_000, 100_000, 1_000_000};

  private final PartialTrace partial;
  private final LineSink sink;
  private final ShapeStep.Place start;
  private final JsonCursor json = new JsonCursor();
  private final JsonString text = new JsonString();
  private int valuesDone;
  private long number;

  /** The state that the line makes. */
  private int state;

  /** The key that was read last. */
  private int key;

  FastLineParser(PartialTrace partial, LineSink sink, ShapeLearner shapes) {
    this.sink = sink;
    this.partial = partial;
    this.start = shapes.start;
  }

  /** Reads events' lines, and returns the start of the first that it is stuck in, or the end. */
  int readLines(byte[] lines, int from, int end) {
    int at = from;
    for (int next; at < end && (next = read(lines, at)) != STUCK; at = next) {
      sink.endEvent();
    }
    return at;
  }

  private int read(byte[] line, int from) {
    state = partial.state(partial.number());
    int done = 0;
    int at = from;
    boolean sampled = (partial.event() & SAMPLING_MASK) == 0;
    ShapeStep.Place place = start;
    ShapeStep step = place.first;
    while (step != null) {
      if (!step.matches(line, at)) {
        step = step.alternative;
        continue;
      }
      if (step.value == ShapeStep.END_OF_EVENT) {
        return at + step.length;
      }
      int end;
      if (step.value == ShapeStep.INTEGER) {
        end = integer(line, at + step.length);
        end = end != STUCK && store(step, number) ? end : STUCK;
      } else if (step.value >= ShapeStep.STRING) {
        end = string(step, line, at + step.length);
      } else {
        end = bare(step, line, from, at + step.length);
      }
      if (end == STUCK) {
        step = step.alternative;
      } else {
        done += step.value == ShapeStep.NOTHING ? 0 : 1;
        at = end;
        if (sampled) {
          place.promote(step);
        }
        place = step.next;
        step = place.first;
      }
    }
    valuesDone = done;
    return STUCK;
  }

  /** How many of the line's values were read before getting stuck. */
  int valuesDone() {
    return valuesDone;
  }

  private int string(ShapeStep step, byte[] line, int from) {
    int end = text.read(line, from);
    boolean taken =
        switch (step.value) {
          case ShapeStep.STRING -> store(step, sink.codeOf(text));
          case ShapeStep.TO -> destination();
          case ShapeStep.FIRST_KEY -> startPatch(step.map) && key(true);
          case ShapeStep.NEXT_KEY -> key(false);
          default -> labelOrId(step.value);
        };
    return taken ? end : STUCK;
  }

  private int bare(ShapeStep step, byte[] line, int lineStart, int from) {
    return switch (step.value) {
      case ShapeStep.NOTHING -> from;
      case ShapeStep.SEQ -> sequenceNumber(line, from);
      case ShapeStep.TS -> timestamp(line, lineStart, from);
      case ShapeStep.META -> meta(line, lineStart, from);
      case ShapeStep.BOOLEAN -> {
        int end = truth(line, from);
        yield end != STUCK && store(step, number) ? end : STUCK;
      }
      default -> fixedText(step) ? from : STUCK;
    };
  }

  /** False for a name that is repeated in its object. */
  private boolean store(ShapeStep step, long value) {
    if (step.map != null) {
      sink.put(step.map, state, key, value);
      return true;
    }
    return store(
        step.column, step.isField ? sink.message(step.addressed) : state, step.isField, value);
  }

  private boolean store(ColumnBuilder column, int owner, boolean isField, long value) {
    if (column.lastOwner == owner) {
      return false;
    }
    column.lastOwner = owner;
    sink.assign(column, owner, isField, value);
    return true;
  }

  /** The general parser has the words for an empty id, and an empty label is none. */
  private boolean labelOrId(int role) {
    if (text.length > 0) {
      sink.addText(role, text);
    }
    return text.length > 0 || role == ShapeStep.LABEL;
  }

  private boolean destination() {
    int process = partial.processes.find(text);
    if (process == StringTable.ABSENT) {
      return false;
    }
    sink.address(process);
    return true;
  }

  private boolean startPatch(MapBuilder map) {
    if (map.values.lastOwner == state) {
      return false;
    }
    map.values.lastOwner = state;
    map.noteOwner();
    return true;
  }

  private boolean key(boolean isFirst) {
    key = partial.keyOf(text, isFirst);
    return key >= 0;
  }

  private boolean fixedText(ShapeStep step) {
    if (step.value == ShapeStep.REMOVE_KEY) {
      sink.remove(step.map, state, key);
    } else if (!startPatch(step.map)) {
      return false;
    } else if (step.value == ShapeStep.CLEAR_MAP) {
      sink.clear(step.map, state);
    } else {
      sink.emptyPatch(step.map);
    }
    return true;
  }

  private int sequenceNumber(byte[] line, int from) {
    int end = integer(line, from);
    return number == partial.number() ? end : STUCK;
  }

  private int meta(byte[] line, int lineStart, int from) {
    json.start(line, lineStart, from);
    json.peek();
    int first = json.position();
    json.skipValue();
    sink.meta(line, first, json.position());
    return json.position();
  }

  /** What follows the digits is the next step's business. */
  private int integer(byte[] line, int from) {
    long word = ByteWords.word(line, from);
    int count = ByteWords.leadingDigits(word);
    number = ByteWords.decimal(word, count);
    return (count & 7) != 0 && number >= LEAST_OF_LENGTH[count]
        ? from + count
        : longInteger(line, from);
  }

  /** Takes a sign, and up to 18 digits, which can't overflow. */
  private int longInteger(byte[] line, int from) {
    int first = line[from] == '-' ? from + 1 : from;
    int end = digits(line, first);
    number = first == from ? number : -number;
    return end == first || end - first > 18 || line[first] == '0' && end - first > 1 ? STUCK : end;
  }

  private int digits(byte[] line, int from) {
    int end = from;
    long value = 0;
    for (int count = 8; count == 8; end += count) {
      long word = ByteWords.word(line, end);
      count = ByteWords.leadingDigits(word);
      value = count == 0 ? value : value * POWERS_OF_TEN[count] + ByteWords.decimal(word, count);
    }
    number = value;
    return end;
  }

  private int truth(byte[] line, int from) {
    long word = ByteWords.word(line, from);
    int bit = (int) word >> 4 & 1; // set in 't', clear in 'f'
    number = bit;
    return (word & ByteWords.mask(5 - bit)) == (FALSE ^ (TRUE ^ FALSE) & -bit)
        ? from + 5 - bit
        : STUCK;
  }

  private int timestamp(byte[] line, int lineStart, int from) {
    int end = longInteger(line, from);
    if (end != STUCK && line[end] != '.' && (line[end] | ' ') != 'e') {
      sink.timestamp(number, 0);
      return end;
    }
    if (end != STUCK && line[end] == '.' && line[from] != '-') {
      long floor = number;
      int last = digits(line, end + 1);
      int places = last - end - 1;
      if (places > 0 && places <= Timestamps.PLACES && (line[last] | ' ') != 'e') {
        sink.timestamp(floor, number * Math.powExact(10L, Timestamps.PLACES - places));
        return last;
      }
    }
    if (JsonCursor.isSpace(line[from])) {
      return STUCK;
    }
    json.start(line, lineStart, from);
    sink.timestamp(json.decimal("\"ts\""), line, from, json.position());
    return json.position();
  }
}
