package io.cutcheck.cluster.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;

/** The rows as the block that is being made will leave them, and the changes that it has so far. */
public final class Transaction implements Rows {
  /** No command or background step writes a larger row. Every keeper must be able to hold it. */
  public static final int LARGEST_ROW_BYTES = 16 << 20;

  private static final int MOST_REMEMBERED = 10_000;

  /** A row's value, decoded or encoded when that is first needed. With neither, there is no row. */
  private static final class Cell {
    private byte[] json;
    private Object value;

    Cell(byte[] json, Object value) {
      this.json = json;
      this.value = value;
    }

    byte[] json() {
      if (json == null && value != null) {
        json = CatalogCodec.write(value);
      }
      return json;
    }

    <V> V value(Class<V> type) {
      if (value == null && json != null) {
        value = CatalogCodec.read(json, type);
      }
      return type.cast(value);
    }
  }

  private final Rows base;
  private final long position;

  private final NavigableMap<Key, Cell> changes = new TreeMap<>();

  /** What was read of the base. Null in an inner transaction, since the outer one remembers. */
  private final Map<Key, Cell> read;

  private long bytes;
  private long bytesRead;

  /** Stays above zero if the heap runs out while an inner transaction's changes are taken over. */
  private int halfTaken;

  /**
   * @param position the number of the block that applies the changes. All earlier ones are in the
   *     base
   */
  public Transaction(Rows base, long position) {
    this(new ScannedRows(base), position, new HashMap<>());
  }

  private Transaction(Rows base, long position, Map<Key, Cell> read) {
    this.read = read;
    this.base = base;
    this.position = position;
  }

  public long position() {
    return position;
  }

  /** Does all of the work or, if it throws, none. */
  public <R> R atomically(Function<Transaction, R> work) {
    var inner = new Transaction(this, position, null);
    R result = work.apply(inner);
    if (read != null) {
      inner.changes.forEach(Transaction::requireFit);
    }
    halfTaken++;
    inner.changes.forEach(this::change);
    halfTaken--;
    return result;
  }

  private static void requireFit(Key key, Cell cell) {
    if (length(cell.json()) > LARGEST_ROW_BYTES) {
      throw Refusal.busy(
          "that would make the catalog's row %s larger than %d MiB"
              .formatted(key, LARGEST_ROW_BYTES >> 20));
    }
  }

  /** A null value deletes the row. */
  public void write(Key key, byte[] value) {
    change(key, new Cell(value, null));
  }

  /** The value must never change. A row that a command writes often is encoded only once. */
  void put(Key key, Object value) {
    change(key, new Cell(null, value));
  }

  private void change(Key key, Cell cell) {
    Cell old = changes.put(key, cell);
    if (read != null) {
      bytes += (old != null ? -length(old.json()) : key.bytes().length) + length(cell.json());
    }
  }

  private static int length(byte[] value) {
    return value == null ? 0 : value.length;
  }

  /** In the keys' order. */
  public List<Row> changes() {
    if (halfTaken > 0) {
      throw new IllegalStateException("the block has only a part of a command's changes");
    }
    return changes.entrySet().stream()
        .map(row -> new Row(row.getKey(), row.getValue().json()))
        .toList();
  }

  /** What the keys and values of the changes take. Only the outermost transaction counts them. */
  public long bytes() {
    return bytes;
  }

  /** What the values take that this block has read so far. Work that goes in steps stops by it. */
  public long bytesRead() {
    return base instanceof Transaction outer ? outer.bytesRead() : bytesRead;
  }

  @Override
  public byte[] get(Key key) {
    return cell(key).json();
  }

  @Override
  public <V> V get(Key key, Class<V> type) {
    return cell(key).value(type);
  }

  private Cell cell(Key key) {
    if (changes.get(key) instanceof Cell changed) {
      return changed;
    }
    if (read == null && base instanceof Transaction outer) {
      return outer.cell(key);
    }
    if (read.size() >= MOST_REMEMBERED) {
      read.clear();
    }
    return read.computeIfAbsent(key, _ -> new Cell(counted(base.get(key)), null));
  }

  private byte[] counted(byte[] value) {
    bytesRead += length(value);
    return value;
  }

  @Override
  public List<Row> scan(Key from, Key before, int limit) {
    var found = new ArrayList<Row>();
    Key next = from;
    // Pages grow, so that passing many deleted rows takes few of them.
    for (long size = limit; found.size() < limit && next.compareTo(before) < 0; size *= 2) {
      int most = (int) Math.min(size, Integer.MAX_VALUE);
      List<Row> page = base.scan(next, before, most);
      page.forEach(row -> counted(row.value()));
      Key end = page.size() < most ? before : page.getLast().key().successor();
      merge(page, changes.subMap(next, end), found, limit);
      next = end;
    }
    return found;
  }

  /** Fetches a range in one go, whose rows or gaps are about to be asked for one by one. */
  public void readAhead(Key from, Key before, int limit) {
    if (base instanceof Transaction outer) {
      outer.readAhead(from, before, limit);
    } else {
      base.scan(from, before, limit);
    }
  }

  private static void merge(List<Row> old, Map<Key, Cell> changed, List<Row> into, int limit) {
    Iterator<Map.Entry<Key, Cell>> news = changed.entrySet().iterator();
    Map.Entry<Key, Cell> change = news.hasNext() ? news.next() : null;
    int at = 0;
    while (into.size() < limit && (change != null || at < old.size())) {
      int order =
          change == null ? -1 : at == old.size() ? 1 : old.get(at).key().compareTo(change.getKey());
      if (order < 0) {
        into.add(old.get(at++));
        continue;
      }
      at += order == 0 ? 1 : 0;
      if (change.getValue().json() != null) {
        into.add(new Row(change.getKey(), change.getValue().json()));
      }
      change = news.hasNext() ? news.next() : null;
    }
  }
}
