package io.cutcheck.verify.limits;

import io.cutcheck.query.meter.Meter;
import java.lang.ref.SoftReference;
import java.util.LinkedHashMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Keeps the results that were last used, for later questions about the same run. Each use is
 * charged what the result first cost, so no finding depends on what was asked before it. Only for
 * work in proportion to the run's size, since it is charged after it is done. The collector may
 * drop a result when the heap runs short. Safe to share between threads: two that miss at once both
 * do the work, and neither waits.
 */
public final class MeteredCache<K, V> {
  private record Entry<V>(SoftReference<V> value, long size, long steps) {}

  private final long capacity;
  private final ToLongFunction<V> size;
  private long used;
  private final LinkedHashMap<K, Entry<V>> entries = new LinkedHashMap<>(16, 0.75f, true);

  /** Keeps so many results. */
  public MeteredCache(int capacity) {
    this(capacity, _ -> 1);
  }

  /** Keeps results whose sizes add up to the capacity. */
  public MeteredCache(long capacity, ToLongFunction<V> size) {
    this.capacity = capacity;
    this.size = size;
  }

  public V get(K key, Meter meter, Function<Meter, V> compute) {
    Entry<V> entry = find(key);
    V value = entry == null ? null : entry.value().get();
    if (value == null) {
      Meter own = meter.forOtherThread(Long.MAX_VALUE);
      value = compute.apply(own);
      entry = new Entry<>(new SoftReference<>(value), size.applyAsLong(value), own.used());
      keep(key, entry);
    }
    meter.charge(entry.steps());
    return value;
  }

  private synchronized Entry<V> find(K key) {
    return entries.get(key);
  }

  private synchronized void keep(K key, Entry<V> entry) {
    if (entries.put(key, entry) == null) {
      used += entry.size();
    }
    while (used > capacity) {
      used -= entries.pollFirstEntry().getValue().size();
    }
  }
}
