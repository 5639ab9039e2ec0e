package io.cutcheck.trace.columns;

import static io.cutcheck.trace.columns.LaneCursor.require;

import io.cutcheck.trace.Timestamps;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.partial.BlockColumn;
import io.cutcheck.trace.partial.BlockColumn.Kind;
import io.cutcheck.trace.text.DecimalNumber;
import io.cutcheck.trace.text.JsonString;
import io.cutcheck.trace.text.JsonText;
import io.cutcheck.trace.text.StringTable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The grammar of a block's body, which docs/column-logs.md specifies. It decodes one column at a
 * time, so that each stays in the processor's cache while it is used. Whatever breaks the grammar
 * is a {@link LaneCursor.Breach}.
 */
final class BlockDecoder {
  /** Takes each column of a block, and returns the one to decode the next into. */
  interface ColumnReader {
    BlockColumn read(BlockColumn column);
  }

  private static final List<Kind> KINDS = List.of(Kind.values());
  private static final List<ValueType> TYPES = List.of(ValueType.values());
  private static final long MOST_COUNTER = 999_999_999_999_999_999L;
  private static final long MOST_BLANK_LINES = 0xffffffffL;
  private static final int MOST_UNCOUNTED_ENTRIES = 1 << 19;
  private static final String NO_STRING = "an index is not that of a string";

  final BlockInput block;

  private final LaneCursor body;
  private final JsonString text = new JsonString();
  private final JsonText json = new JsonText();
  private final BitSet timed = new BitSet();
  private long[] scratch = {};
  private int[] stringStarts = {0};
  private long[] lastCounters = {};
  private int strings;
  private int longestString;
  private int firstColumn;
  private int columns;

  // Of the columns so far.
  private Kind lastKind;
  private int messages;
  private int mostMessagesOfAnEvent;
  private long mostTextOfAnEvent;
  private StringTable fieldNames;
  private StringTable variableNames;

  BlockDecoder(BlockInput block) {
    this.block = block;
    this.body = block.body;
  }

  /** Moves to the log's next block, and reads its strings; false at the end of the log. */
  boolean nextBlock() {
    if (!block.next()) {
      return false;
    }
    try {
      readStrings();
      columns = block.weigh(body.varint());
    } catch (LaneCursor.Breach breach) {
      throw block.breach(breach.getMessage());
    }
    firstColumn = body.at;
    return true;
  }

  private void readStrings() {
    strings = block.weigh(body.varint());
    if (lastCounters.length < strings) {
      lastCounters = new long[roomFor(strings)];
      stringStarts = new int[lastCounters.length + 1];
    }
    body.texts(stringStarts, strings, lastCounters);
    longestString = longest(stringStarts, strings);
  }

  int strings() {
    return strings;
  }

  int length(int string) {
    return stringStarts[string + 1] - stringStarts[string];
  }

  /** Valid until another string or text is asked for. */
  JsonString string(long index) {
    return view(stringStarts, (int) index);
  }

  JsonString text(BlockColumn column, long index) {
    return view(column.textStarts, (int) index);
  }

  private JsonString view(int[] starts, int index) {
    text.bytes = body.bytes;
    text.from = starts[index];
    text.length = starts[index + 1] - text.from;
    return text;
  }

  DecimalNumber number(BlockColumn column, int index) {
    return json.number(text(column, index));
  }

  /** Decodes the block's columns in order, the first into the given one. */
  void readColumns(BlockColumn first, ColumnReader reader) {
    readColumns(first, reader, true);
  }

  /** The same once more, which does not add to the block's weight. */
  void rereadColumns(BlockColumn first, ColumnReader reader) {
    readColumns(first, reader, false);
  }

  private void readColumns(BlockColumn first, ColumnReader reader, boolean isNew) {
    body.at = firstColumn;
    lastKind = null;
    messages = 0;
    mostTextOfAnEvent = 0;
    fieldNames = null;
    variableNames = null;
    timed.clear();
    BlockColumn column = first;
    try {
      for (int i = 0; i < columns; i++) {
        decode(column, isNew);
        column = reader.read(column);
      }
      require(body.atEnd(), "bytes follow its last column");
    } catch (LaneCursor.Breach breach) {
      throw block.breach(breach.getMessage());
    }
  }

  /** Once its columns are read: whether an event of the block may have more text than a line. */
  boolean mayHaveALongLine() {
    return mostTextOfAnEvent > block.limits.lineBytes();
  }

  private void decode(BlockColumn column, boolean isNew) {
    Kind kind = nextKind();
    int type = body.unsignedByte();
    column.kind = kind;
    column.type = typeOf(kind, type);
    column.name = kind.hasName() ? name(kind) : 0;
    column.size = isNew ? block.weigh(body.varint()) : (int) body.varint();
    column.texts = 0;
    require(column.size > 0, "a column has no entry");
    column.makeRoom(this::roomFor);
    if (scratch.length < column.size) {
      scratch = new long[column.owners.length];
    }
    int repeats = owners(column);
    switch (kind) {
      case TS -> timestamps(column, type);
      case ANY_TS, META -> jsonTexts(column);
      case LABEL -> strings(column.values, column.size);
      case FIELD, VARIABLE -> values(column, column.size);
      case MAP -> map(column);
      case BLANK_LINES -> blankLines(column);
      default -> ids(column);
    }
    if (kind == Kind.SEND) {
      strings(column.values, column.size);
      messages = column.size;
      mostMessagesOfAnEvent = repeats;
    }
    // No entry has more than three strings and a text. Only passing the limit matters.
    long entryText = 3L * longestString + longest(column.textStarts, column.texts);
    long entries = kind == Kind.FIELD ? mostMessagesOfAnEvent : repeats;
    mostTextOfAnEvent += Math.min(entries * Math.min(entryText, 1L << 31), 1L << 31);
  }

  private int roomFor(int entries) {
    if (entries <= MOST_UNCOUNTED_ENTRIES) {
      return entries + entries / 2;
    }
    block.memoryCheck.accept((long) BlockColumn.BYTES_AN_ENTRY * entries);
    return entries;
  }

  private static int longest(int[] starts, int count) {
    int longest = 0;
    for (int i = 0; i < count; i++) {
      longest = Math.max(longest, starts[i + 1] - starts[i]);
    }
    return longest;
  }

  private Kind nextKind() {
    int number = body.unsignedByte();
    require(number < KINDS.size(), "a column's kind is unknown");
    Kind kind = KINDS.get(number);
    require(
        lastKind == null || number > lastKind.ordinal() || kind == lastKind && kind.hasName(),
        "a column is repeated, or out of order");
    lastKind = kind;
    return kind;
  }

  private static ValueType typeOf(Kind kind, int type) {
    int most =
        switch (kind) {
          case TS -> Timestamps.PLACES;
          case FIELD, VARIABLE -> TYPES.size() - 1;
          case MAP -> TYPES.size();
          default -> 0;
        };
    require(type <= most, "a column's type is unknown");
    return kind.hasName() && type < TYPES.size() ? TYPES.get(type) : null;
  }

  private int name(Kind kind) {
    long index = body.varint();
    require(index >= 0 && index < strings, NO_STRING);
    if (fieldNames == null) {
      fieldNames = new StringTable();
      variableNames = new StringTable();
    }
    StringTable names = kind == Kind.FIELD ? fieldNames : variableNames;
    int known = names.size();
    require(names.intern(string(index)) == known, "two columns have one name");
    return (int) index;
  }

  /** Returns the most entries that one owner has. */
  private int owners(BlockColumn column) {
    Kind kind = column.kind;
    int last = kind == Kind.FIELD ? messages : block.events;
    boolean mayBeInit =
        (kind == Kind.VARIABLE || kind == Kind.MAP) && (block.flags & BlockInput.INIT) != 0;
    boolean mayRepeat = kind.hasIds() || kind == Kind.MAP;
    body.plain(scratch, column.size);
    long first = scratch[0];
    scratch[0] = mayRepeat ? 0 : 1;
    require(first >= (mayBeInit ? 0 : 1) && first <= last, "an entry has no owner");
    long end = sumGaps(scratch, column.owners, column.size, first - scratch[0], scratch[0]);
    require(end >= 0 && end <= last, "an entry has no owner, or one that is out of order");
    return mayRepeat ? longestRun(scratch, column.size) : 1;
  }

  /** Returns the last sum, or -1 for a gap that is too small, or so large that sums might wrap. */
  private static long sumGaps(long[] gaps, int[] sums, int count, long start, long leastGap) {
    long sum = start;
    long bits = 0;
    for (int i = 0; i < count; i++) {
      bits |= gaps[i] - leastGap;
      sum += gaps[i];
      sums[i] = (int) sum;
    }
    return bits >>> 31 == 0 ? sum : -1;
  }

  /** The first gap is 0. */
  private static int longestRun(long[] gaps, int count) {
    int run = 0;
    int longest = 0;
    for (int i = 0; i < count; i++) {
      run = (run & (int) gaps[i] - 1 >> 31) + 1;
      longest = Math.max(longest, run);
    }
    return longest;
  }

  private void strings(long[] into, int count) {
    body.plain(into, count, strings - 1L, NO_STRING);
  }

  private void values(BlockColumn column, int count) {
    switch (column.type) {
      case INTEGER -> body.delta(column.values, count);
      case BOOLEAN -> body.plain(column.values, count, 1, "a boolean is neither 0 nor 1");
      default -> strings(column.values, count);
    }
  }

  private void timestamps(BlockColumn column, int places) {
    body.delta(column.values, column.size);
    column.hasFractions = places > 0;
    if (places > 0) {
      long one = Math.powExact(10L, places);
      long unit = Timestamps.ONE / one;
      body.plain(column.numbers, column.size, one - 1, "a fraction has too many places");
      for (int i = 0; i < column.size; i++) {
        column.numbers[i] *= unit;
      }
    }
    if (!body.atEnd() && body.bytes[body.at] == Kind.ANY_TS.ordinal()) {
      Arrays.stream(column.owners, 0, column.size).forEach(timed::set);
    }
  }

  private void jsonTexts(BlockColumn column) {
    column.texts = column.size;
    body.texts(column.textStarts, column.size, scratch);
    for (int i = 0; i < column.size; i++) {
      if (column.kind == Kind.META) {
        require(json.isValue(text(column, i)), "a meta is not one JSON value on one line");
      } else {
        require(json.isNumber(text(column, i)), "a ts is no JSON number");
        require(!timed.get(column.owners[i]), "an event has both kinds of ts");
      }
    }
  }

  private void blankLines(BlockColumn column) {
    String why = "a number of blank lines is out of range";
    body.plain(column.values, column.size, MOST_BLANK_LINES, why);
    require(Arrays.stream(column.values, 0, column.size).allMatch(lines -> lines > 0), why);
  }

  private void ids(BlockColumn column) {
    body.plain(column.codes, column.size, strings, NO_STRING);
    int whole = toPrefixes(column.codes, column.size);
    body.plain(scratch, column.size - whole);
    Arrays.fill(lastCounters, 0, strings, -1);
    counters(column.codes, scratch, column.numbers, column.size);
    column.texts = whole;
    body.texts(column.textStarts, whole, scratch);
    for (int i = 0; i < whole; i++) {
      require(scratch[i] > 0, "an id is empty");
    }
  }

  /** Returns how many are whole. */
  private static int toPrefixes(long[] codes, int count) {
    long whole = 0;
    for (int i = 0; i < count; i++) {
      whole += --codes[i] >>> 63;
    }
    return (int) whole;
  }

  private void counters(long[] prefixes, long[] differences, long[] counters, int count) {
    long[] last = lastCounters;
    int whole = 0;
    for (int i = 0; i < count; i++) {
      int prefix = (int) prefixes[i];
      if (prefix == BlockColumn.WHOLE) {
        counters[i] = whole++;
        continue;
      }
      long before = last[prefix] < 0 ? firstUseOf(prefix) : last[prefix];
      long counter = before + LaneCursor.unzigzag(differences[i - whole]);
      require((counter | MOST_COUNTER - counter) >= 0, "an id's counter is out of range");
      last[prefix] = counter;
      counters[i] = counter;
    }
  }

  private long firstUseOf(int prefix) {
    int end = stringStarts[prefix + 1];
    require(
        end == stringStarts[prefix] || body.bytes[end - 1] < '0' || body.bytes[end - 1] > '9',
        "an id's prefix ends in a digit");
    return 0;
  }

  private void map(BlockColumn column) {
    long[] operations = column.codes;
    int size = column.size;
    body.plain(operations, size, BlockColumn.EMPTY_PATCH, "a map's operation is unknown");
    int integerKeys = countOf(operations, size, 1 | 1 << BlockColumn.REMOVAL);
    column.puts = countOf(operations, size, 1 | 1 << BlockColumn.TEXT_KEY);
    require(column.puts == 0 == (column.type == null), "a map's type does not fit its puts");
    if (integerKeys == size) {
      body.delta(column.numbers, size);
    } else {
      mixedKeys(column, integerKeys);
    }
    if (column.puts > 0) {
      values(column, column.puts);
    }
  }

  /** How many of the operations are in the set, which has a bit for each. */
  private static int countOf(long[] operations, int size, int set) {
    int count = 0;
    for (int i = 0; i < size; i++) {
      count += set >> (int) operations[i] & 1;
    }
    return count;
  }

  private void mixedKeys(BlockColumn column, int integerKeys) {
    int[] owners = column.owners;
    int size = column.size;
    body.delta(scratch, integerKeys);
    strings(column.values, countOf(column.codes, size, 3 << BlockColumn.TEXT_KEY));
    for (int i = 0, integers = 0, texts = 0; i < size; i++) {
      if (column.codes[i] < BlockColumn.TEXT_KEY) {
        column.numbers[i] = scratch[integers++];
      } else if (column.codes[i] < BlockColumn.CLEAR) {
        column.numbers[i] = column.values[texts++];
      } else {
        require(
            (i == 0 || owners[i - 1] < owners[i]) && (i == size - 1 || owners[i] < owners[i + 1]),
            "a map's null or {} is not alone in its event");
      }
    }
  }
}
