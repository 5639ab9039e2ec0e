package io.cutcheck.trace.columns;

import io.cutcheck.trace.Limits;
import io.cutcheck.trace.MemoryAccount;
import io.cutcheck.trace.files.LineBuffer;
import io.cutcheck.trace.files.LogInput;
import io.cutcheck.trace.files.RunFiles;
import io.cutcheck.trace.partial.BlockColumn;
import io.cutcheck.trace.partial.BlockColumn.Kind;
import io.cutcheck.trace.text.DecimalNumber;
import io.cutcheck.trace.text.JsonCursor;
import io.cutcheck.trace.text.JsonOutput;
import io.cutcheck.trace.text.JsonString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Spells the events of column logs as JSON, block by block. The spelling depends only on what an
 * event does, and not on how it was encoded.
 */
public final class BlockJson {
  /** The order of an event's keys. Variables and maps share one. */
  private static final List<Kind> ORDER =
      List.of(
          Kind.TS,
          Kind.ANY_TS,
          Kind.LABEL,
          Kind.RECV,
          Kind.RECV_AGAIN,
          Kind.SEND,
          Kind.VARIABLE,
          Kind.META);

  public final BlockInput block;
  public final BlockLines lines = new BlockLines();

  private final BlockDecoder decoder;
  private final List<BlockColumn> ofEvents = new ArrayList<>();
  private final List<BlockColumn> fields = new ArrayList<>();
  private long eventsBefore;
  private long lastLine;
  private long entries;
  private int messages;

  // Made when the first event of the block is asked for.
  private BlockRows byEvent;
  private BlockRows byMessage;

  public BlockJson(Limits limits, AtomicLong totalBytes) {
    block = new BlockInput(limits, totalBytes, bytes -> requireRoom(bytes, limits));
    decoder = new BlockDecoder(block);
  }

  private static void requireRoom(long bytes, Limits limits) {
    new MemoryAccount(new AtomicLong(limits.memoryBytes()), limits.memoryBytes()).spend(bytes);
  }

  /** Returns the name by which the log's user knows its file. */
  public String start(RunFiles.Log log, LogInput input) {
    eventsBefore = 0;
    lastLine = 0;
    return block.start(log, input);
  }

  /** False at the end of the log. */
  public boolean nextBlock() {
    if (!decoder.nextBlock()) {
      return false;
    }
    ofEvents.clear();
    fields.clear();
    byEvent = null;
    messages = 0;
    entries = 0;
    lines.startBlock(lastLine + (block.flags & BlockInput.INIT));
    decoder.readColumns(new BlockColumn(), this::keep);
    if (block.eventsBefore != eventsBefore) {
      throw block.sequenceGap(eventsBefore);
    }
    if (EventLengths.firstTooLong(decoder) >= 0) {
      throw LineBuffer.tooLong(block.limits);
    }
    eventsBefore += block.events;
    lastLine = lines.lineOf(block.events);
    return true;
  }

  private BlockColumn keep(BlockColumn column) {
    entries += column.size;
    block.memoryCheck.accept(entries * BlockColumn.BYTES_AN_ENTRY);
    switch (column.kind) {
      case BLANK_LINES -> lines.add(column);
      case FIELD -> fields.add(column);
      default -> ofEvents.add(column);
    }
    if (column.kind == Kind.SEND) {
      messages = column.size;
    }
    // A value for each entry, where there was one for each put.
    for (int i = column.size - 1, put = column.puts; column.kind == Kind.MAP && i >= 0; i--) {
      column.values[i] = BlockColumn.isPut(column.codes[i]) ? column.values[--put] : 0;
    }
    return new BlockColumn();
  }

  private void index() {
    Comparator<BlockColumn> byName = Comparator.comparing(this::nameOf, Arrays::compareUnsigned);
    ofEvents.sort(
        Comparator.<BlockColumn>comparingInt(column -> ORDER.indexOf(keyOf(column)))
            .thenComparing(byName));
    fields.sort(byName);
    byEvent = new BlockRows(ofEvents, block.events);
    byMessage = new BlockRows(fields, messages);
  }

  private byte[] nameOf(BlockColumn column) {
    JsonString name = decoder.string(column.name);
    return Arrays.copyOfRange(name.bytes, name.from, name.from + name.length);
  }

  private static Kind keyOf(BlockColumn column) {
    return column.kind == Kind.MAP ? Kind.VARIABLE : column.kind;
  }

  /** Writes an event of the block, counted from 1, or its {@code init} for 0. */
  public void write(int event, JsonOutput out) {
    if (byEvent == null) {
      index();
    }
    int end = byEvent.first(event + 1);
    int entry = byEvent.first(event);
    if (event == 0) {
      variables(entry, end, out.add("{\"init\":"));
    } else {
      out.add("{\"seq\":").integer(block.eventsBefore + event);
      while (entry < end) {
        entry = member(entry, end, out);
      }
    }
    out.add('}');
  }

  /** Returns the first entry of the next member. */
  private int member(int first, int end, JsonOutput out) {
    BlockColumn column = byEvent.column(first);
    int index = byEvent.index(first);
    switch (column.kind) {
      case TS ->
          out.add(",\"ts\":")
              .decimal(column.values[index], column.hasFractions ? column.numbers[index] : 0);
      case ANY_TS -> anyTimestamp(column, index, out.add(",\"ts\":"));
      case LABEL -> {
        if (decoder.string(column.values[index]).length > 0) {
          out.add(",\"label\":").string(decoder.string(column.values[index]));
        }
      }
      case META -> trimmed(decoder.text(column, index), out.add(",\"meta\":"));
      case VARIABLE, MAP -> {
        return variables(first, end, out.add(",\"set\":"));
      }
      default -> {
        return ids(first, end, out);
      }
    }
    return first + 1;
  }

  private void anyTimestamp(BlockColumn column, int index, JsonOutput out) {
    DecimalNumber number = decoder.number(column, index);
    if (number.isSplitExactly()) {
      out.decimal(number.floor(), number.fraction());
    } else {
      trimmed(decoder.text(column, index), out);
    }
  }

  private static void trimmed(JsonString json, JsonOutput out) {
    int from = json.from;
    int to = from + json.length;
    while (JsonCursor.isSpace(json.bytes[from])) {
      from++;
    }
    while (JsonCursor.isSpace(json.bytes[to - 1])) {
      to--;
    }
    out.add(json.bytes, from, to - from);
  }

  private int ids(int first, int end, JsonOutput out) {
    BlockColumn column = byEvent.column(first);
    out.add(
        column.kind == Kind.SEND
            ? ",\"send\":["
            : column.kind == Kind.RECV ? ",\"recv\":[" : ",\"recv_again\":[");
    int entry = first;
    for (; entry < end && byEvent.column(entry) == column; entry++) {
      int index = byEvent.index(entry);
      if (column.kind == Kind.SEND) {
        message(column, index, out.next());
      } else {
        id(column, index, out.next());
      }
    }
    out.add(']');
    return entry;
  }

  private void id(BlockColumn column, int index, JsonOutput out) {
    if (column.codes[index] == BlockColumn.WHOLE) {
      out.string(decoder.text(column, column.numbers[index]));
    } else {
      out.add('"').escaped(decoder.string(column.codes[index]));
      out.integer(column.numbers[index]).add('"');
    }
  }

  private void message(BlockColumn sends, int index, JsonOutput out) {
    id(sends, index, out.add("{\"id\":"));
    out.add(",\"to\":").string(decoder.string(sends.values[index]));
    int first = byMessage.first(index + 1);
    int end = byMessage.first(index + 2);
    if (first < end) {
      out.add(",\"data\":{");
      for (int entry = first; entry < end; entry++) {
        BlockColumn field = byMessage.column(entry);
        value(field, byMessage.index(entry), name(field, out));
      }
      out.add('}');
    }
    out.add('}');
  }

  private int variables(int first, int end, JsonOutput out) {
    out.add('{');
    int entry = first;
    while (entry < end && keyOf(byEvent.column(entry)) == Kind.VARIABLE) {
      BlockColumn column = byEvent.column(entry);
      name(column, out);
      if (column.kind == Kind.MAP) {
        entry = patch(entry, end, out);
      } else {
        value(column, byEvent.index(entry++), out);
      }
    }
    out.add('}');
    return entry;
  }

  private int patch(int first, int end, JsonOutput out) {
    BlockColumn map = byEvent.column(first);
    long firstOperation = map.codes[byEvent.index(first)];
    if (firstOperation >= BlockColumn.CLEAR) {
      out.add(firstOperation == BlockColumn.CLEAR ? "null" : "{}");
      return first + 1;
    }
    out.add('{');
    int entry = first;
    for (; entry < end && byEvent.column(entry) == map; entry++) {
      int index = byEvent.index(entry);
      if (map.codes[index] < BlockColumn.TEXT_KEY) {
        out.next().add('"').integer(map.numbers[index]).add("\":");
      } else {
        out.next().string(decoder.string(map.numbers[index])).add(':');
      }
      if (BlockColumn.isPut(map.codes[index])) {
        value(map, index, out);
      } else {
        out.add("null");
      }
    }
    out.add('}');
    return entry;
  }

  private JsonOutput name(BlockColumn column, JsonOutput out) {
    return out.next().string(decoder.string(column.name)).add(':');
  }

  private void value(BlockColumn column, int index, JsonOutput out) {
    long value = column.values[index];
    switch (column.type) {
      case INTEGER -> out.integer(value);
      case BOOLEAN -> out.add(value == 0 ? "false" : "true");
      default -> out.string(decoder.string(value));
    }
  }
}
