package io.cutcheck.convert;

import io.cutcheck.log.columns.ColumnStream;
import io.cutcheck.log.columns.EventColumns;
import io.cutcheck.trace.transcode.ColumnEncoder;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** The logging library's encoder, in the shape in which the reader drives it. */
final class LibraryEncoder implements ColumnEncoder {
  private ColumnStream stream;
  private EventColumns event;

  @Override
  public void start(OutputStream out, int source) {
    try {
      stream = stream == null ? new ColumnStream(out, source) : stream.next(out, source);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    event = stream.event();
  }

  @Override
  public int text(byte[] bytes, int from, int to) {
    return event.text(bytes, from, to);
  }

  @Override
  public int id(byte[] bytes, int from, int to) {
    return event.id(bytes, from, to);
  }

  @Override
  public int key(byte[] bytes, int from, int to) {
    return event.key(bytes, from, to);
  }

  @Override
  public int key(long integer) {
    return event.key(integer);
  }

  @Override
  public void timestamp(long floor, long fraction) {
    event.timestamp(floor, fraction);
  }

  @Override
  public void timestamp(String number) {
    event.timestamp(number);
  }

  @Override
  public void label(int text) {
    event.label(text);
  }

  @Override
  public void meta(byte[] json, int from, int to) {
    event.meta(json, from, to);
  }

  @Override
  public void blankLines(long count) {
    event.blankLines(count);
  }

  @Override
  public void send(int id, int to) {
    event.send(id, to);
  }

  @Override
  public void field(int name, int type, long value) {
    event.field(name, type, value);
  }

  @Override
  public void receive(int id, boolean again) {
    if (again) {
      event.receiveAgain(id);
    } else {
      event.receive(id);
    }
  }

  @Override
  public void set(int name, int type, long value) {
    event.set(name, type, value);
  }

  @Override
  public void put(int map, int key, int type, long value) {
    event.put(map, key, type, value);
  }

  @Override
  public void remove(int map, int key) {
    event.remove(map, key);
  }

  @Override
  public void clear(int map) {
    event.clear(map);
  }

  @Override
  public void emptyPatch(int map) {
    event.declare(map);
  }

  @Override
  public boolean endLine(boolean isInit) {
    long generation = event.generation();
    try {
      if (isInit) {
        stream.endInit();
      } else {
        stream.endEvent();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return event.generation() == generation;
  }

  @Override
  public void finish(boolean hasEnd) {
    try {
      stream.finish(hasEnd);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
