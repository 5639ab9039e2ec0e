package io.cutcheck.verify.formula;

import io.cutcheck.verify.run.MapChanges;
import java.util.function.IntToLongFunction;

/** Gives a key of one map the number that its text has in another, or none. */
public record KeyTranslation(MapChanges from, MapChanges to) implements IntToLongFunction {
  @Override
  public long applyAsLong(int key) {
    return from == to ? key : to.keyOfCode(from.keyCode(key));
  }

  public KeyTranslation inverse() {
    return new KeyTranslation(to, from);
  }
}
