package io.cutcheck.trace.partial;

import io.cutcheck.trace.Timestamps;
import io.cutcheck.trace.files.RunFiles;
import io.cutcheck.trace.text.DecimalNumber;
import io.cutcheck.trace.text.JsonString;
import io.cutcheck.trace.text.KeyTable;

/**
 * Takes what the parsers of JSON find, each value once and in the order of the text. Names, types
 * and the place in the log are kept by a {@link PartialTrace}, which is also the usual sink.
 */
public interface LineSink {
  /** What stands for a string among the values of the present line. */
  int codeOf(JsonString text);

  /** The position is a state or, for a field, a {@link #message}. */
  void assign(ColumnBuilder column, int position, boolean isField, long value);

  /** The message that is being read. It is counted at its {@code to}, which may be any key. */
  int message(boolean addressed);

  void address(int destination);

  /** The event's label or one of its ids, as the role in a {@link ShapeStep} says. */
  void addText(int role, JsonString text);

  /** The fraction is in units of 1 / {@link Timestamps#ONE}. */
  void timestamp(long floor, long fraction);

  void timestamp(DecimalNumber number, byte[] line, int from, int to);

  void meta(byte[] line, int from, int to);

  /** The key is a number in the {@link KeyTable}. */
  void put(MapBuilder map, int state, int key, long value);

  void remove(MapBuilder map, int state, int key);

  void clear(MapBuilder map, int state);

  void emptyPatch(MapBuilder map);

  void blankLines(int count);

  void endInit();

  void endEvent();

  /** Before a JSON log. */
  void startLog(RunFiles.Log log);

  /** After one that is sound. */
  void endLog(boolean hasEnd);
}
