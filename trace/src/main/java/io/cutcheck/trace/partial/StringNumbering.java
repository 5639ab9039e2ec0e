package io.cutcheck.trace.partial;

import io.cutcheck.trace.text.StringTable;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives a run's strings their codes, in the order in which its merged columns first have them. The
 * order in which the logs had them would depend on that of the names in a line, which a column log
 * does not keep. One thread must merge all columns of strings, in a fixed order.
 */
public final class StringNumbering {
  private final StringTable table;

  /** For each part, where its strings are in the table. */
  private final Map<PartialTrace, int[]> places = new IdentityHashMap<>();

  /** By place, its code plus one, or 0 until it has one. */
  private final int[] codes;

  private int next;

  /** The first part's table becomes the run's. */
  public StringNumbering(List<PartialTrace> parts) {
    table = parts.getFirst().strings;
    parts.forEach(part -> places.put(part, part.strings.map(table::intern)));
    codes = new int[table.size()];
    codeAt(0);
  }

  int size() {
    return codes.length;
  }

  /** Replaces the part's codes with the run's. */
  void translate(PartialTrace part, long[] values, int count) {
    int[] ofPart = places.get(part);
    for (int i = 0; i < count; i++) {
      values[i] = codeAt(ofPart[(int) values[i]]);
    }
  }

  private int codeAt(int place) {
    if (codes[place] == 0) {
      codes[place] = ++next;
    }
    return codes[place] - 1;
  }

  /** Puts the table in the order of the codes, once all columns are merged. */
  public void finish() {
    int[] numbers = new int[codes.length];
    for (int place = 0; place < numbers.length; place++) {
      numbers[place] = codeAt(place);
    }
    table.renumber(numbers);
  }
}
