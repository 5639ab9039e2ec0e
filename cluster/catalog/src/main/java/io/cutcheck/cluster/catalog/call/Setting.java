package io.cutcheck.cluster.catalog.call;

import io.cutcheck.cluster.catalog.Transaction;
import java.util.Objects;

/**
 * A value that clients set.
 *
 * @param value may be null
 * @param at the block that last set it, or zero
 */
public record Setting<T>(T value, long at) {
  /** As it is before any client has set it. */
  public static <T> Setting<T> initially(T value) {
    return new Setting<>(value, 0);
  }

  public Setting<T> set(Transaction tx, Call call, T wanted, String what) {
    return new Setting<>(wanted, call.set(tx, at, !Objects.equals(value, wanted), what));
  }
}
