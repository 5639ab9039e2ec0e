package io.cutcheck.detect.order;

import java.lang.ref.SoftReference;
import java.util.function.Supplier;

/**
 * A value that is made when first needed, and made again if the collector has had to take it. So
 * the indexes that a long suite piles up on a long run give way to the question at hand. Safe to
 * share between threads.
 */
public final class Recomputable<T> implements Supplier<T> {
  private final Supplier<T> maker;
  private volatile SoftReference<T> kept = new SoftReference<>(null);

  public Recomputable(Supplier<T> maker) {
    this.maker = maker;
  }

  @Override
  public T get() {
    T value = ifKept();
    return value != null ? value : make();
  }

  /** Null unless it is there without any work. */
  T ifKept() {
    return kept.get();
  }

  private synchronized T make() {
    T value = ifKept();
    if (value == null) {
      value = maker.get();
      kept = new SoftReference<>(value);
    }
    return value;
  }
}
