package io.cutcheck.verify.formula;

import java.util.function.IntToLongFunction;

/** Reads the field with this name from a message. */
public record MessageField(String name, IntToLongFunction values) implements IntToLongFunction {
  @Override
  public long applyAsLong(int message) {
    return values.applyAsLong(message);
  }
}
