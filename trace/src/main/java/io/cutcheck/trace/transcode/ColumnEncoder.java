package io.cutcheck.trace.transcode;

import io.cutcheck.trace.ValueType;
import java.io.OutputStream;

/**
 * Writes one column log after another, event by event. The one encoder is the logging library's,
 * which this module can't depend on. Texts, ids and keys are given as WTF-8, and then go by the
 * numbers that they get. Those of ids and keys hold until the event ends.
 */
public interface ColumnEncoder {
  /** Starts a log in memory, with this source in its header. The last log may be unfinished. */
  void start(OutputStream out, int source);

  int text(byte[] bytes, int from, int to);

  int id(byte[] bytes, int from, int to);

  int key(byte[] bytes, int from, int to);

  int key(long integer);

  void timestamp(long floor, long fraction);

  void timestamp(String number);

  void label(int text);

  void meta(byte[] json, int from, int to);

  void blankLines(long count);

  void send(int id, int to);

  /** Of the message that was sent last. The type is a {@link ValueType}'s ordinal. */
  void field(int name, int type, long value);

  void receive(int id, boolean again);

  void set(int name, int type, long value);

  void put(int map, int key, int type, long value);

  void remove(int map, int key);

  void clear(int map);

  void emptyPatch(int map);

  /** Ends an event, or the initial state. Returns whether the numbers of texts still hold. */
  boolean endLine(boolean isInit);

  void finish(boolean hasEnd);
}
