package io.cutcheck.trace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.cutcheck.trace.columns.BlockInput;
import io.cutcheck.trace.transcode.ColumnEncoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32;

/**
 * Writes column logs in all the ways that the specification allows, chosen at random: blocks of any
 * size, wide lanes, repeated strings, and abbreviations that are used or not. Texts are strings of
 * one char a byte.
 */
final class OddEncoder implements ColumnEncoder {
  private static final Pattern COUNTED = Pattern.compile("(?s)(|.*\\D)(0|[1-9]\\d{0,17})");

  private record Key(int kind, String name) {}

  private record Entry(int owner, int operation, String text, long value, int type) {}

  private final Random random;
  private final double oddness;
  private final int blockEvents;

  private final CRC32 checksum = new CRC32();
  private final List<String> texts = new ArrayList<>();
  private final Map<Key, List<Entry>> columns = new LinkedHashMap<>();
  private final List<String> strings = new ArrayList<>();
  private final Map<String, Integer> indexes = new HashMap<>();
  private OutputStream out;
  private ByteArrayOutputStream body;
  private int flags;
  private long before;
  private int events;
  private int messages;

  OddEncoder(Random random, double oddness) {
    this.random = random;
    this.oddness = oddness;
    this.blockEvents = List.of(1, 3, 50, 100_000).get(random.nextInt(4));
  }

  /** Only once. */
  @Override
  public void start(OutputStream log, int source) {
    out = log;
    byte[] header = {(byte) 0x89, 'C', 'U', 'T', '\r', '\n', 0, 1, (byte) source};
    checksum.update(header);
    emit(header);
  }

  private boolean odd() {
    return random.nextDouble() < oddness;
  }

  private void add(int kind, String name, int operation, String text, long value, int type) {
    columns
        .computeIfAbsent(new Key(kind, name), _ -> new ArrayList<>())
        .add(new Entry(kind == 7 ? messages : events + 1, operation, text, value, type));
  }

  int text(String text) {
    texts.add(text);
    return texts.size() - 1;
  }

  @Override
  public int text(byte[] bytes, int from, int to) {
    return text(new String(bytes, from, to - from, ISO_8859_1));
  }

  @Override
  public int id(byte[] bytes, int from, int to) {
    return text(bytes, from, to);
  }

  @Override
  public int key(byte[] bytes, int from, int to) {
    return text(bytes, from, to);
  }

  @Override
  public int key(long integer) {
    return text(Long.toString(integer));
  }

  @Override
  public void timestamp(long floor, long fraction) {
    if (odd()) {
      timestamp(BigDecimal.valueOf(floor).add(BigDecimal.valueOf(fraction, 18)).toString());
    } else {
      add(0, "", 0, Long.toString(fraction), floor, 0);
    }
  }

  @Override
  public void timestamp(String number) {
    add(1, "", 0, number, 0, 0);
  }

  @Override
  public void label(int text) {
    add(2, "", 0, "", text, 0);
  }

  @Override
  public void meta(byte[] json, int from, int to) {
    add(3, "", 0, new String(json, from, to - from, ISO_8859_1), 0, 0);
  }

  @Override
  public void blankLines(long count) {
    add(10, "", 0, "", count, 0);
  }

  @Override
  public void send(int id, int to) {
    messages++;
    add(4, "", 0, texts.get(id), to, 0);
  }

  @Override
  public void field(int name, int type, long value) {
    add(7, texts.get(name), 0, "", value, type);
  }

  @Override
  public void receive(int id, boolean again) {
    add(again ? 6 : 5, "", 0, texts.get(id), 0, 0);
  }

  @Override
  public void set(int name, int type, long value) {
    add(8, texts.get(name), 0, "", value, type);
  }

  @Override
  public void put(int map, int key, int type, long value) {
    add(9, texts.get(map), keyForm(texts.get(key)), texts.get(key), value, type);
  }

  @Override
  public void remove(int map, int key) {
    add(9, texts.get(map), keyForm(texts.get(key)) + 1, texts.get(key), 0, 3);
  }

  private int keyForm(String key) {
    try {
      return Long.toString(Long.parseLong(key)).equals(key) && !odd() ? 0 : 2;
    } catch (NumberFormatException _) {
      return 2;
    }
  }

  @Override
  public void clear(int map) {
    add(9, texts.get(map), 4, "", 0, 3);
  }

  @Override
  public void emptyPatch(int map) {
    add(9, texts.get(map), 5, "", 0, 3);
  }

  @Override
  public boolean endLine(boolean isInit) {
    if (isInit) {
      flags = BlockInput.INIT;
      for (List<Entry> entries : columns.values()) {
        entries.replaceAll(it -> new Entry(0, it.operation, it.text, it.value, it.type));
      }
    } else {
      events++;
    }
    boolean ends = random.nextInt(blockEvents) == 0;
    if (ends) {
      flush(random.nextBoolean() ? BlockInput.OPEN : 0);
    }
    return !ends;
  }

  @Override
  public void finish(boolean hasEnd) {
    flush(hasEnd ? BlockInput.END : 0);
  }

  /** Ends a block. */
  void flush(int moreFlags) {
    var keys = new ArrayList<>(columns.keySet());
    Collections.shuffle(keys, random);
    keys.sort(Comparator.comparing(Key::kind));
    body = new ByteArrayOutputStream();
    varint(keys.size());
    keys.forEach(key -> column(key, columns.get(key)));
    byte[] encodedColumns = body.toByteArray();
    if (odd()) {
      strings.add("unused");
    }
    body.reset();
    body.write(flags | moreFlags);
    varint(before);
    varint(events);
    varint(strings.size());
    texts(strings);
    body.writeBytes(encodedColumns);
    emit(framed(body.toByteArray(), checksum));
    before += events;
    flags = 0;
    events = 0;
    messages = 0;
    columns.clear();
    strings.clear();
    indexes.clear();
    texts.clear();
  }

  static byte[] framed(byte[] body, CRC32 checksum) {
    var block = ByteBuffer.allocate(8 + body.length).order(ByteOrder.LITTLE_ENDIAN);
    checksum.update(block.putInt(body.length).array(), 0, 4);
    checksum.update(body);
    return block.putInt((int) checksum.getValue()).put(body).array();
  }

  private void column(Key key, List<Entry> entries) {
    int type = entries.stream().mapToInt(Entry::type).min().orElseThrow();
    while (key.kind == 0 && (type < 18 && odd() || !fit(entries, type))) {
      type++;
    }
    body.write(key.kind);
    body.write(type);
    if (key.kind >= 7 && key.kind <= 9) {
      varint(indexOf(key.name));
    }
    varint(entries.size());
    int[] owner = {0};
    plain(lane(entries, it -> -owner[0] + (owner[0] = it.owner)));
    switch (key.kind) {
      case 0 -> {
        long unit = Math.powExact(10L, 18 - type);
        delta(lane(entries, Entry::value));
        plain(lane(type == 0 ? List.of() : entries, it -> Long.parseLong(it.text) / unit));
      }
      case 1, 3 -> texts(entries.stream().map(Entry::text).toList());
      case 2 -> values(entries, 2);
      case 4, 5, 6 -> {
        ids(entries);
        values(key.kind == 4 ? entries : List.of(), 2);
      }
      case 9 -> {
        plain(lane(entries, Entry::operation));
        delta(lane(with(entries, 0, 1), it -> Long.parseLong(it.text)));
        plain(lane(with(entries, 2, 3), it -> indexOf(it.text)));
        values(with(entries, 0, 2), type);
      }
      default -> values(entries, key.kind == 10 ? 1 : type);
    }
  }

  private static boolean fit(List<Entry> timestamps, int places) {
    long unit = Math.powExact(10L, 18 - places);
    return timestamps.stream().allMatch(it -> Long.parseLong(it.text) % unit == 0);
  }

  private static List<Entry> with(List<Entry> entries, int operation, int other) {
    return entries.stream()
        .filter(it -> it.operation == operation || it.operation == other)
        .toList();
  }

  private static long[] lane(List<Entry> entries, ToLongFunction<Entry> value) {
    return entries.stream().mapToLong(value).toArray();
  }

  private void values(List<Entry> entries, int type) {
    if (type == 0) {
      delta(lane(entries, Entry::value));
    } else {
      plain(lane(entries, it -> type == 2 ? indexOf(texts.get((int) it.value)) : it.value));
    }
  }

  private void ids(List<Entry> entries) {
    var whole = new ArrayList<String>();
    var differences = new ArrayList<Long>();
    var last = new HashMap<Integer, Long>();
    plain(
        lane(
            entries,
            id -> {
              Matcher split = COUNTED.matcher(id.text);
              if (!split.matches() || odd()) {
                whole.add(id.text);
                return 0;
              }
              int prefix = indexOf(split.group(1));
              long counter = Long.parseLong(split.group(2));
              differences.add(zigzag(counter - last.getOrDefault(prefix, 0L)));
              last.put(prefix, counter);
              return prefix + 1;
            }));
    plain(differences.stream().mapToLong(it -> it).toArray());
    texts(whole);
  }

  private int indexOf(String text) {
    if (!indexes.containsKey(text) || odd()) {
      indexes.put(text, strings.size());
      strings.add(text);
    }
    return indexes.get(text);
  }

  private void texts(List<String> all) {
    plain(all.stream().mapToLong(String::length).toArray());
    all.forEach(text -> body.writeBytes(text.getBytes(ISO_8859_1)));
  }

  private void plain(long[] values) {
    long start = odd() ? random.nextLong() : Arrays.stream(values).min().orElse(0);
    planes(start, Arrays.stream(values).map(value -> value - start).toArray());
  }

  private void delta(long[] values) {
    long start = odd() || values.length == 0 ? random.nextLong() : values[0];
    long[] steps = new long[values.length];
    Arrays.setAll(steps, i -> zigzag(values[i] - (i == 0 ? start : values[i - 1])));
    planes(start, steps);
  }

  private void planes(long start, long[] numbers) {
    if (numbers.length == 0) {
      return;
    }
    int least =
        8 - Long.numberOfLeadingZeros(Arrays.stream(numbers).reduce(0, (a, b) -> a | b)) / 8;
    int width = odd() ? random.nextInt(least, 9) : least;
    varint(zigzag(start));
    body.write(width);
    for (int plane = 0; plane < width; plane++) {
      for (long number : numbers) {
        body.write((int) (number >>> 8 * plane));
      }
    }
  }

  private static long zigzag(long value) {
    return value << 1 ^ value >> 63;
  }

  private void varint(long value) {
    long rest = value;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      body.write((int) rest | 0x80);
    }
    body.write((int) rest);
  }

  private void emit(byte[] bytes) {
    try {
      out.write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
