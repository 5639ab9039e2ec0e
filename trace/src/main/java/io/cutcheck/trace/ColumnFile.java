package io.cutcheck.trace;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.zip.CRC32C;

/**
 * A {@link Trace} as a file: a mark with the version, the columns, and a CRC-32C of both. What is
 * quick to derive is left out: the order, and each message's receive event.
 */
public final class ColumnFile {
  private static final int MARK = 0x43555401;

  private ColumnFile() {}

  public static byte[] write(Trace trace) throws IOException {
    var bytes = new ByteArrayOutputStream(1 << 16);
    try (var out = new ColumnWriter(bytes)) {
      out.number(MARK);
      Events events = trace.events();
      Messages messages = trace.messages();
      int processes = events.processCount();
      texts(out, trace.processNames());
      texts(out, trace.warnings());
      out.number(trace.sealed() ? 1 : 0);
      out.ints(ints(processes + 1, events::first), true);
      trace.places().write(out);
      int slots = messages.firstReceipt(events.count());
      out.ints(ints(messages.count(), messages::sendEvent), true);
      out.ints(ints(messages.count(), messages::destination), false);
      out.ints(ints(slots, messages::received), false);
      out.ints(ints(slots, slot -> messages.receiveEvent(messages.received(slot))), true);
      out.number(trace.strings().size());
      for (int code = 0; code < trace.strings().size(); code++) {
        out.text(trace.strings().get(code));
      }
      out.number(trace.variables().size());
      for (Variable variable : trace.variables().values()) {
        out.text(variable.name());
        out.number(variable.type().ordinal());
        out.ints(ints(processes + 1, variable::first), true);
        out.ints(ints(variable.first(processes), variable::state), true);
        out.longs(
            longs(variable.first(processes), variable::value),
            variable.type() == ValueType.INTEGER);
      }
      out.number(trace.fields().size());
      for (Field field : trace.fields().values()) {
        out.text(field.name());
        out.number(field.type().ordinal());
        out.ints(ints(field.size(), field::message), true);
        out.longs(longs(field.size(), field::value), false);
      }
      out.number(0);
    }
    byte[] file = bytes.toByteArray();
    ByteBuffer.wrap(file).putInt(file.length - 4, checksum(file));
    return file;
  }

  public static Trace read(byte[] file) throws IOException {
    var buffer = ByteBuffer.wrap(file);
    if (file.length < 8
        || buffer.getInt() != MARK
        || buffer.getInt(file.length - 4) != checksum(file)) {
      throw new IOException("not a column file of this version, or a damaged one");
    }
    try (var in = new ColumnReader(buffer)) {
      List<String> names = texts(in);
      List<String> warnings = texts(in);
      boolean sealed = in.number() == 1;
      var events = new Events(in.ints());
      Places places = Places.read(in);
      Messages messages = messages(in, events);
      var strings = new Strings(texts(in));
      var variables = new TreeMap<String, Variable>();
      for (int left = in.number(); left > 0; left--) {
        var variable =
            new Variable(
                in.text(), ValueType.values()[in.number()], in.ints(), in.ints(), in.longs());
        variables.put(variable.name(), variable);
      }
      var fields = new TreeMap<String, Field>();
      for (int left = in.number(); left > 0; left--) {
        var field = new Field(in.text(), ValueType.values()[in.number()], in.ints(), in.longs());
        fields.put(field.name(), field);
      }
      int[] order = new CausalOrder(events, messages).sort(names, places);
      return new Trace(
          names, events, messages, order, variables, fields, strings, places, sealed, warnings);
    } catch (RejectedRun e) {
      throw new IOException("a column file of a run that is not valid", e);
    }
  }

  private static Messages messages(ColumnReader in, Events events) {
    int[] sendEvents = in.ints();
    int[] wide = in.ints();
    char[] destinations = new char[wide.length];
    for (int message = 0; message < wide.length; message++) {
      destinations[message] = (char) wide[message];
    }
    int[] receipts = in.ints();
    int[] eventsBySlot = in.ints();
    Arrays.fill(wide, Messages.LOST);
    for (int slot = 0; slot < receipts.length; slot++) {
      wide[receipts[slot]] = eventsBySlot[slot];
    }
    return new Messages(events.count(), sendEvents, wide, destinations, receipts);
  }

  static void texts(ColumnWriter out, List<String> texts) throws IOException {
    out.number(texts.size());
    for (String text : texts) {
      out.text(text);
    }
  }

  static List<String> texts(ColumnReader in) {
    var texts = new ArrayList<String>();
    for (int left = in.number(); left > 0; left--) {
      texts.add(in.text());
    }
    return texts;
  }

  private static int[] ints(int size, IntUnaryOperator value) {
    int[] values = new int[size];
    Arrays.setAll(values, value);
    return values;
  }

  private static long[] longs(int size, IntToLongFunction value) {
    long[] values = new long[size];
    Arrays.setAll(values, value);
    return values;
  }

  private static int checksum(byte[] file) {
    var crc = new CRC32C();
    crc.update(file, 0, file.length - 4);
    return (int) crc.getValue();
  }
}
