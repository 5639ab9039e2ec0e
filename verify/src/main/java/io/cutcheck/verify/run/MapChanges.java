package io.cutcheck.verify.run;

import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.ValueType;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Every change to one map: the trace's plain columns, with lookups that the checker makes from them
 * itself. So a slip in the engine's lookups can't mislead it. Changes are numbered process by
 * process, in order of state.
 *
 * <p>Safe to share between threads. Each lookup is made on first use and has only final fields, so
 * threads that race only make it twice.
 */
public final class MapChanges {
  /** The answer for a key or a change that does not exist. */
  public static final int ABSENT = -1;

  private record Sizes(int[] afterChange) {}

  private final Run run;
  private final MapVariable columns;
  private KeyNumbers byCode;
  private KeyNumbers byInteger;
  private ChangesByKey byKey;
  private Sizes sizes;
  private Boolean hasIntegerKeys;

  MapChanges(Run run, MapVariable columns) {
    this.run = run;
    this.columns = columns;
  }

  /** The type of the map's values. */
  public ValueType type() {
    return columns.type();
  }

  /** The process's first change; the process count gives the total. */
  public int first(int process) {
    return columns.first(process);
  }

  public int state(int change) {
    return columns.state(change);
  }

  public int key(int change) {
    return columns.key(change);
  }

  /** The key's new value; 0 for a removal. */
  public long value(int change) {
    return columns.value(change);
  }

  public boolean isRemoval(int change) {
    return columns.isRemoval(change);
  }

  /** 0 for a removal, and otherwise 1. */
  public int presence(int change) {
    return isRemoval(change) ? 0 : 1;
  }

  /** How many keys the map ever has, on any process; at least one. */
  public int keyCount() {
    return columns.keyCount();
  }

  public long keyCode(int key) {
    return columns.keyCode(key);
  }

  public String keyText(int key) {
    return run.text(keyCode(key));
  }

  /** The integer that the key spells, or 0 if it spells none. */
  public long keyInteger(int key) {
    return run.texts().integer(keyCode(key));
  }

  private boolean isInteger(int key) {
    return run.texts().isInteger(keyCode(key));
  }

  /** Whether every key is the plain decimal text of an integer. */
  public boolean hasIntegerKeys() {
    Boolean known = hasIntegerKeys;
    if (known == null) {
      known =
          !columns.hasDeclaredStringKeys()
              && IntStream.range(0, keyCount()).allMatch(this::isInteger);
      // A query was fitted to the run by the trace's answer.
      IndexAudit.require(known == columns.hasIntegerKeys(), columns.name());
      hasIntegerKeys = known;
    }
    return known;
  }

  /** The key whose text has this code, or {@link #ABSENT}. */
  public int keyOfCode(long code) {
    KeyNumbers known = byCode;
    if (known == null) {
      byCode = known = new KeyNumbers(keyCount(), _ -> true, this::keyCode);
    }
    return known.find(code);
  }

  /** The key that is this integer's decimal text, or {@link #ABSENT}. */
  public int keyOfInteger(long integer) {
    KeyNumbers known = byInteger;
    if (known == null) {
      byInteger = known = new KeyNumbers(keyCount(), this::isInteger, this::keyInteger);
    }
    return known.find(integer);
  }

  /**
   * The process's last change to the key up to this state, which may be a removal; {@link #ABSENT}
   * if there is none, or if the key is negative.
   */
  public int lastChange(int process, int state, int key) {
    return key < 0 ? ABSENT : byKey().lastChange(process, state, key);
  }

  /** Adds the processes that ever change the key. A negative key has none. */
  public void addHolders(int key, BitSet holders) {
    if (key >= 0) {
      byKey().addHolders(key, holders);
    }
  }

  public ChangesByKey byKey() {
    ChangesByKey known = byKey;
    if (known == null) {
      byKey = known = new ChangesByKey(this, run.processes());
    }
    return known;
  }

  /** How many keys its process has once the change is made. */
  public int sizeAfter(int change) {
    Sizes known = sizes;
    if (known == null) {
      sizes = known = countKeys();
    }
    return known.afterChange[change];
  }

  private Sizes countKeys() {
    int[] afterChange = new int[first(run.processes())];
    int[] holders = new int[keyCount()];
    Arrays.fill(holders, ABSENT);
    for (int process = 0; process < run.processes(); process++) {
      for (int change = first(process), end = first(process + 1), size = 0;
          change < end;
          change++) {
        size += (isRemoval(change) ? 0 : 1) - (holders[key(change)] == process ? 1 : 0);
        holders[key(change)] = isRemoval(change) ? ABSENT : process;
        afterChange[change] = size;
      }
    }
    return new Sizes(afterChange);
  }
}
