package io.cutcheck.generate.log;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;

/**
 * The logs of processes {@code n0}, {@code n1} and so on, written one event at a time: {@link
 * #begin}, what the event does, {@link #end}. The order of writing is a schedule. Unless a clock is
 * given, timestamps rise with every event, so it is also the timestamp order.
 */
public final class LogWriter {
  public static final long FIRST_TIMESTAMP = 1_799_020_800_000L;

  /** A log is compressed a frame at a time, which costs less memory than a stream a process. */
  private static final int FRAME_BYTES = 2_000_000;

  private final boolean compress;
  private final AsciiBuffer[] open;
  private final ByteArrayOutputStream[] written;
  private final int[] counts;
  private final AsciiBuffer receipts = new AsciiBuffer();
  private final AsciiBuffer sends = new AsciiBuffer();
  private final AsciiBuffer changes = new AsciiBuffer();
  private int events;
  private int process;
  private int sent;
  private IntToLongFunction clock = _ -> FIRST_TIMESTAMP + events;

  public LogWriter(int processes, boolean compress) {
    this.compress = compress;
    open = new AsciiBuffer[processes];
    written = new ByteArrayOutputStream[processes];
    counts = new int[processes];
    Arrays.setAll(open, _ -> new AsciiBuffer());
    Arrays.setAll(written, _ -> new ByteArrayOutputStream());
  }

  /** Gives each event its process's reading of this clock as its timestamp. */
  public void useClock(IntToLongFunction clockOfProcess) {
    clock = clockOfProcess;
  }

  public int processes() {
    return counts.length;
  }

  /** How many events have been written, which is also the simulation's clock. */
  public int events() {
    return events;
  }

  /** The process whose event is being written. */
  public int process() {
    return process;
  }

  public void init(int process, String members) {
    open[process].add("{\"init\":{").add(members).add("}}\n");
  }

  public LogWriter begin(int process) {
    this.process = process;
    sent = 0;
    open[process]
        .add("{\"seq\":")
        .add(++counts[process])
        .add(",\"ts\":")
        .add(clock.applyAsLong(process));
    events++;
    return this;
  }

  /** Begins the event that receives the message. */
  public LogWriter begin(SentMessage message) {
    return begin(message.to()).receive(message);
  }

  public LogWriter receive(SentMessage message) {
    id(receipts.next(), message);
    return this;
  }

  public LogWriter receive(List<SentMessage> messages) {
    messages.forEach(this::receive);
    return this;
  }

  public LogWriter receiveAgain(SentMessage message) {
    id(open[process].add(",\"recv_again\":["), message).add("]");
    return this;
  }

  public SentMessage send(int to, SentMessage.Kind kind) {
    return send(to, kind, 0);
  }

  public SentMessage send(int to, SentMessage.Kind kind, int value) {
    SentMessage message = new SentMessage(process, counts[process], sent++, to, kind, value);
    id(sends.next().add("{\"id\":"), message).add(",\"to\":\"n").add(to);
    sends.add("\",\"data\":{\"kind\":\"").add(kind.word).add("\"");
    if (kind.field != null) {
      sends.add(",\"").add(kind.field).add("\":").add(value);
    }
    sends.add("}}");
    return message;
  }

  public LogWriter set(String variable, long value) {
    changes.next().add("\"").add(variable).add("\":").add(value);
    return this;
  }

  public LogWriter set(String variable, boolean value) {
    changes.next().add("\"").add(variable).add(value ? "\":true" : "\":false");
    return this;
  }

  /** Sets one key of a map. An event may do so once for each map. */
  public LogWriter put(String map, int key, String value) {
    changes.next().add("\"").add(map).add("\":{\"").add(key).add("\":\"").add(value).add("\"}");
    return this;
  }

  public LogWriter label(String label) {
    open[process].add(",\"label\":\"").add(label).add("\"");
    return this;
  }

  public void end() {
    AsciiBuffer log = open[process];
    log.take(",\"recv\":[", receipts, "]");
    log.take(",\"send\":[", sends, "]");
    log.take(",\"set\":{", changes, "}");
    log.add("}\n");
    if (log.length() >= FRAME_BYTES) {
      flush(process);
    }
  }

  /** Adds an event exactly as it is given, right or wrong. */
  public void verbatim(int process, String line) {
    counts[process]++;
    open[process].add(line).add("\n");
    if (open[process].length() >= FRAME_BYTES) {
      flush(process);
    }
  }

  /** Seals every log, and returns each file's bytes by its name. */
  public SortedMap<String, byte[]> seal() {
    SortedMap<String, byte[]> files = new TreeMap<>();
    for (int process = 0; process < counts.length; process++) {
      open[process].add("{\"end\":").add(counts[process]).add("}\n");
      flush(process);
      files.put(
          "n" + process + (compress ? ".jsonl.zst" : ".jsonl"), written[process].toByteArray());
      open[process] = null;
      written[process] = null;
    }
    return files;
  }

  private void flush(int process) {
    AsciiBuffer log = open[process];
    if (compress) {
      try (ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(1).setChecksum(true)) {
        byte[] frame = new byte[(int) Zstd.compressBound(log.length())];
        int size = zstd.compressByteArray(frame, 0, frame.length, log.bytes(), 0, log.length());
        written[process].write(frame, 0, size);
      }
    } else {
      written[process].write(log.bytes(), 0, log.length());
    }
    log.clear();
  }

  private static AsciiBuffer id(AsciiBuffer text, SentMessage message) {
    text.add("\"n").add(message.from()).add("-").add(message.seq());
    return (message.index() == 0 ? text : text.add("-").add(message.index())).add("\"");
  }
}
