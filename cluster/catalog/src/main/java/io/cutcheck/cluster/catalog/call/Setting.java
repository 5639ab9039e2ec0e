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

  /** Once a client has said anything, be it to unset the value, a change replaces that. */
  public Setting<T> set(Transaction tx, Call call, T wanted, String what) {
    return value == null && at == 0
        ? add(tx, call, wanted, what)
        : new Setting<>(wanted, call.replace(tx, at, !Objects.equals(value, wanted), what));
  }

  /** For a change that counts as adding, such as a pin, or the use of a name that is free. */
  public Setting<T> add(Transaction tx, Call call, T wanted, String what) {
    return new Setting<>(wanted, call.set(tx, at, !Objects.equals(value, wanted), what));
  }
}
