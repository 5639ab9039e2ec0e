package io.cutcheck.verify.join;

import java.util.function.Supplier;

/** A value that is made when it is first asked for. For one thread. */
final class Lazy<T> implements Supplier<T> {
  private final Supplier<T> make;
  private T value;

  private Lazy(Supplier<T> make) {
    this.make = make;
  }

  static <T> Supplier<T> of(Supplier<T> make) {
    return new Lazy<>(make);
  }

  @Override
  public T get() {
    if (value == null) {
      value = make.get();
    }
    return value;
  }
}
