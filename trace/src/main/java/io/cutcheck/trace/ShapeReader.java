package io.cutcheck.trace;

/**
 * The fast way through a log: follows the {@link Shapes} learnt so far, and adds the values to the
 * draft as it goes. Where it can't go on, {@link LineParser} reads the line again and passes over
 * the values that are done, so nothing ever has to be undone.
 */
final class ShapeReader {
  private static final int STUCK = -1;
  private static final long TRUE = 0x65757274L;
  private static final long FALSE = 0x65736c6166L;
  private static final int[] POWERS_OF_TEN = {
    1, 10, 100, 1000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000
  };

  private final Draft draft;
  private final Step.Place start;
  private final JsonCursor json = new JsonCursor();
  private final JsonText text = new JsonText();
  private int valuesDone;
  private long number;

  ShapeReader(Draft draft, Shapes shapes) {
    this.draft = draft;
    this.start = shapes.start;
  }

  /** Reads events' lines, and returns the start of the first that it is stuck in, or the end. */
  int readLines(byte[] lines, int from, int end) {
    int at = from;
    for (int next; at < end && (next = read(lines, at)) != STUCK; at = next) {
      draft.endEvent();
    }
    return at;
  }

  private int read(byte[] line, int from) {
    int done = 0;
    int at = from;
    Step step = start.first;
    while ((step = Step.find(step, line, at)) != null) {
      if (step.value == Step.END_OF_EVENT) {
        return at + step.length;
      }
      int end =
          step.value >= Step.STRING
              ? string(step, line, at + step.length)
              : bare(step, line, from, at + step.length);
      if (end == STUCK) {
        step = step.alternative;
      } else {
        done += step.value == Step.NOTHING ? 0 : 1;
        at = end;
        step = step.next.first;
      }
    }
    valuesDone = done;
    return STUCK;
  }

  /** How many of the line's values were read before getting stuck. */
  int valuesDone() {
    return valuesDone;
  }

  private int string(Step step, byte[] line, int from) {
    int end = text.read(line, from);
    if (step.value == Step.STRING) {
      draft.set(step.column, step.addressed, draft.codeOf(text));
    } else if (step.value == Step.TO) {
      int process = draft.processes.find(text);
      if (process == TextTable.ABSENT) {
        return STUCK;
      }
      draft.address(process);
    } else if (step.value == Step.LABEL) {
      draft.label(text);
    } else {
      if (text.length == 0) {
        return STUCK;
      }
      draft.mention(step.value, step.addressed, text);
    }
    return end;
  }

  private int bare(Step step, byte[] line, int lineStart, int from) {
    int end;
    switch (step.value) {
      case Step.NOTHING -> {
        return from;
      }
      case Step.TS -> {
        return timestamp(line, lineStart, from);
      }
      case Step.META -> {
        json.start(line, lineStart, from);
        json.skipValue();
        return json.position();
      }
      case Step.BOOLEAN -> end = truth(line, from);
      default -> end = integer(line, from);
    }
    if (step.value == Step.SEQ) {
      return number == draft.number() ? end : STUCK;
    }
    if (end != STUCK) {
      draft.set(step.column, step.addressed, number);
    }
    return end;
  }

  /** Takes up to 18 digits, which can't overflow. What follows them is the next step's business. */
  private int integer(byte[] line, int from) {
    int first = line[from] == '-' ? from + 1 : from;
    int end = first;
    long value = 0;
    int count;
    do {
      long word = Bytes.word(line, end);
      count = Bytes.leadingDigits(word);
      value = value * POWERS_OF_TEN[count] + Bytes.decimal(word, count);
      end += count;
    } while (count == 8);
    number = first == from ? value : -value;
    return end == first || end - first > 18 || line[first] == '0' && end - first > 1 ? STUCK : end;
  }

  private int truth(byte[] line, int from) {
    long word = Bytes.word(line, from);
    int bit = (int) word >> 4 & 1; // set in 't', clear in 'f'
    number = bit;
    return (word & Bytes.mask(5 - bit)) == (FALSE ^ (TRUE ^ FALSE) & -bit) ? from + 5 - bit : STUCK;
  }

  private int timestamp(byte[] line, int lineStart, int from) {
    int end = integer(line, from);
    if (end != STUCK && line[end] != '.' && (line[end] | ' ') != 'e') {
      draft.timestamps.add(draft.event(), number);
      return end;
    }
    if (JsonCursor.isSpace(line[from])) {
      return STUCK;
    }
    json.start(line, lineStart, from);
    draft.timestamps.add(draft.event(), json.decimal("\"ts\""));
    return json.position();
  }
}
