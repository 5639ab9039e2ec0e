package io.cutcheck.trace;

import java.util.ArrayList;
import java.util.List;

/** Things by name, in the order in which they were added, found without making a string. */
final class NameTable<T> {
  private final StringTable names = new StringTable();
  private final List<T> things = new ArrayList<>();

  /** Null for a new name. */
  T find(JsonString name) {
    int number = names.find(name);
    return number == StringTable.ABSENT ? null : things.get(number);
  }

  T add(JsonString name, T thing) {
    names.add(name.bytes, name.from, name.length);
    things.add(thing);
    return thing;
  }

  List<T> all() {
    return things;
  }
}
