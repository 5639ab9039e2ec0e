package io.cutcheck.trace.transcode;

import io.cutcheck.trace.files.RunFiles;
import io.cutcheck.trace.partial.ColumnBuilder;
import io.cutcheck.trace.partial.LineSink;
import io.cutcheck.trace.partial.MapBuilder;
import io.cutcheck.trace.partial.PartialTrace;
import io.cutcheck.trace.partial.ShapeStep;
import io.cutcheck.trace.primitives.ByteWords;
import io.cutcheck.trace.text.DecimalNumber;
import io.cutcheck.trace.text.JsonString;
import io.cutcheck.trace.text.KeyTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.function.BiConsumer;

/** Passes JSON logs to an encoder of column logs as they are parsed, and keeps nothing of them. */
public final class Transcriber implements LineSink {
  /**
   * A converted log.
   *
   * @param keepsLines whether each event has the line that it had
   */
  public record Transcript(byte[] columns, boolean keepsLines) {}

  private static final int NONE = -1;
  private static final long MOST_BLANK_LINES = 0xffffffffL;

  /** Keys are only kept to notice one that is repeated in its patch. */
  private static final int MOST_KEYS = 1 << 18;

  private final PartialTrace partial;
  private final ColumnEncoder encoder;
  private final boolean namesSources;
  private final BiConsumer<RunFiles.Log, Transcript> results;
  private final ByteArrayOutputStream out = new ByteArrayOutputStream();
  private final JsonString text = new JsonString();

  /** By process, the encoder's number for its name, or {@link #NONE}. */
  private final int[] destinations;

  /** The name, type and value of each field that came before its message's id or destination. */
  private final LongArrayList earlyFields = new LongArrayList();

  private RunFiles.Log log;

  /** Changes whenever the encoder's numbers for texts lose their meaning. */
  private long epoch;

  private long blankLines;
  private boolean keepsLines;
  private int addressed;
  private int sent;
  private int id;
  private int to;

  /**
   * @param namesSources whether messages about the converted logs are to name the JSON files
   */
  public Transcriber(
      PartialTrace partial,
      ColumnEncoder encoder,
      boolean namesSources,
      BiConsumer<RunFiles.Log, Transcript> results) {
    this.partial = partial;
    this.encoder = encoder;
    this.namesSources = namesSources;
    this.results = results;
    this.destinations = new int[partial.processes.size()];
  }

  @Override
  public void startLog(RunFiles.Log json) {
    log = json;
    out.reset();
    encoder.start(out, namesSources ? json.compression().ordinal() + 1 : 0);
    forgetTexts();
    earlyFields.clear();
    blankLines = 0;
    keepsLines = true;
    sent = ++addressed;
    id = NONE;
    to = NONE;
  }

  @Override
  public void endLog(boolean hasEnd) {
    encoder.finish(hasEnd);
    results.accept(log, new Transcript(out.toByteArray(), keepsLines));
    out.reset();
  }

  /** Those of the log that it is at. Any thread may ask. */
  int heldBytes() {
    return out.size();
  }

  private void forgetTexts() {
    epoch++;
    Arrays.fill(destinations, NONE);
    if (partial.keys.size() > MOST_KEYS) {
      partial.keys = new KeyTable();
    }
  }

  @Override
  public int codeOf(JsonString string) {
    return encoder.text(string.bytes, string.from, string.from + string.length);
  }

  private int nameOf(ColumnBuilder column, boolean isField) {
    return column.epoch == epoch ? column.encodedName : encodeName(column, isField);
  }

  /** Gives {@link #NONE} for a variable that is also a map, since the run will be rejected. */
  private int encodeName(ColumnBuilder column, boolean isField) {
    JsonString name = JsonString.of(column.name);
    boolean isBoth = partial.variables.find(name) != null && partial.maps.find(name) != null;
    column.epoch = epoch;
    column.encodedName = isBoth && !isField ? NONE : codeOf(name);
    return column.encodedName;
  }

  @Override
  public void assign(ColumnBuilder column, int position, boolean isField, long value) {
    int name = nameOf(column, isField);
    int type = column.type.ordinal();
    if (isField && position < sent) {
      encoder.field(name, type, value);
    } else if (isField) {
      earlyFields.add((long) name << 32 | type);
      earlyFields.add(value);
    } else if (name != NONE) {
      encoder.set(name, type, value);
    }
  }

  @Override
  public int message(boolean hasDestination) {
    return hasDestination ? addressed - 1 : addressed;
  }

  @Override
  public void address(int destination) {
    if (destinations[destination] == NONE) {
      destinations[destination] = codeOf(partial.processes.view(destination, text));
    }
    to = destinations[destination];
    addressed++;
    sendIfWhole();
  }

  private void sendIfWhole() {
    if (id == NONE || to == NONE) {
      return;
    }
    encoder.send(id, to);
    sent++;
    id = NONE;
    to = NONE;
    for (int i = 0; i < earlyFields.size(); i += 2) {
      long nameAndType = earlyFields.getLong(i);
      encoder.field((int) (nameAndType >>> 32), (int) nameAndType, earlyFields.getLong(i + 1));
    }
    earlyFields.clear();
  }

  @Override
  public void addText(int role, JsonString string) {
    if (role == ShapeStep.LABEL) {
      encoder.label(codeOf(string));
      return;
    }
    int number = encoder.id(string.bytes, string.from, string.from + string.length);
    if (role == ShapeStep.ID) {
      id = number;
      sendIfWhole();
    } else {
      encoder.receive(number, role == ShapeStep.RECV_AGAIN);
    }
  }

  @Override
  public void timestamp(long floor, long fraction) {
    encoder.timestamp(floor, fraction);
  }

  @Override
  public void timestamp(DecimalNumber number, byte[] line, int from, int end) {
    if (number.isSplitExactly()) {
      encoder.timestamp(number.floor(), number.fraction());
    } else {
      encoder.timestamp(ByteWords.decode(line, from, end - from));
    }
  }

  @Override
  public void meta(byte[] line, int from, int end) {
    encoder.meta(line, from, end);
  }

  private int keyOf(int key) {
    if (partial.keys.isInteger(key)) {
      return encoder.key(partial.keys.integer(key));
    }
    partial.keys.text(key, text);
    return encoder.key(text.bytes, text.from, text.from + text.length);
  }

  @Override
  public void put(MapBuilder map, int state, int key, long value) {
    int name = nameOf(map.values, false);
    if (name != NONE) {
      encoder.put(name, keyOf(key), map.values.type.ordinal(), value);
    }
  }

  @Override
  public void remove(MapBuilder map, int state, int key) {
    int name = nameOf(map.values, false);
    if (name != NONE) {
      encoder.remove(name, keyOf(key));
    }
  }

  @Override
  public void clear(MapBuilder map, int state) {
    int name = nameOf(map.values, false);
    if (name != NONE) {
      encoder.clear(name);
    }
  }

  @Override
  public void emptyPatch(MapBuilder map) {
    int name = nameOf(map.values, false);
    if (name != NONE) {
      encoder.emptyPatch(name);
    }
  }

  @Override
  public void blankLines(int count) {
    partial.blankLines(count);
    blankLines += count;
  }

  @Override
  public void endInit() {
    partial.endInit();
    keepsLines = blankLines == 0;
    endLine(true);
  }

  @Override
  public void endEvent() {
    partial.endEvent();
    if (blankLines > 0) {
      keepsLines &= blankLines <= MOST_BLANK_LINES;
      encoder.blankLines(Math.min(blankLines, MOST_BLANK_LINES));
    }
    endLine(false);
  }

  private void endLine(boolean isInit) {
    blankLines = 0;
    if (!encoder.endLine(isInit)) {
      forgetTexts();
    }
  }
}
