package io.cutcheck.trace.text;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Things by name, in the order in which they were added, found without making a string. */
public final class NameTable<T> {
  private final StringTable names = new StringTable();
  private final List<T> things = new ArrayList<>();

  /** Null for a new name. */
  public T find(JsonString name) {
    int number = names.find(name);
    return number == StringTable.ABSENT ? null : things.get(number);
  }

  public T add(JsonString name, T thing) {
    names.intern(name);
    things.add(thing);
    return thing;
  }

  public void forEach(BiConsumer<String, T> action) {
    for (int number = 0; number < things.size(); number++) {
      action.accept(names.get(number), things.get(number));
    }
  }

  public List<T> all() {
    return things;
  }
}
