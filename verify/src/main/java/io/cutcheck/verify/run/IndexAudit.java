package io.cutcheck.verify.run;

import io.cutcheck.trace.Field;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Strings;
import io.cutcheck.trace.TimestampRanks;
import io.cutcheck.trace.Variable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * Holds what a trace derives for its readers against its plain columns, in about linear time. The
 * engine relies on the same indexes, so one slip in them would otherwise mislead both alike. A
 * search is tried on both sides of each place where its answer changes.
 */
record IndexAudit(Run run) {
  /** Each event comes after all that it depends on, and has the receipts that its messages say. */
  boolean agreesOnOrder() {
    BitSet listed = new BitSet();
    int[] cut = new int[run.processes()];
    int[] slots = run.firstReceipts();
    int rank = 0;
    boolean agree = true;
    for (int event : run.topologicalOrder()) {
      agree &= run.rank(event) == rank++;
      for (int slot = slots[event]; slot < slots[event + 1]; slot++) {
        int message = run.received(slot);
        agree &=
            !listed.get(message)
                && run.receive(message) == event
                && run.send(message) == run.sendsReceived()[slot]
                && run.isIn(run.send(message), cut);
        listed.set(message);
      }
      agree &= ++cut[run.processOf(event)] == run.number(event);
    }
    for (int message = 0; message < run.messages(); message++) {
      agree &= listed.get(message) == (run.receive(message) != Run.LOST);
    }
    return agree && Arrays.equals(cut, run.fullCut());
  }

  /** Each event lists the messages that it sends, and all their deliveries add up. */
  boolean agreesOnMessages() {
    boolean agree = true;
    int message = 0;
    long duplicates = 0;
    for (int event = 0; event <= run.events(); event++) {
      agree &= run.firstSent(event) == message;
      for (; message < run.messages() && run.send(message) == event; message++) {
        int deliveries = run.deliveries(message);
        agree &= run.receive(message) == Run.LOST ? deliveries == 0 : deliveries > 0;
        duplicates += Math.max(0, deliveries - 1);
      }
    }
    return agree
        && message == run.messages()
        && duplicates == run.trace.messages().duplicateCount();
  }

  /** Each state has its process's last timestamp. */
  boolean agreesOnTimesOfStates() {
    boolean agree = true;
    for (int process = 0; process < run.processes(); process++) {
      long last = 0;
      agree &= run.timestampAt(process, 0) == 0;
      for (int state = 1; state <= run.length(process); state++) {
        int event = run.first(process) + state - 1;
        last = run.hasTimestamp(event) ? run.timestampFloor(event) : last;
        agree &= run.timestampAt(process, state) == last;
      }
    }
    return agree;
  }

  boolean agreesOn(Field field) {
    boolean agree = true;
    int entry = 0;
    for (int message = 0; message < run.messages(); message++) {
      boolean isOn = entry < field.size() && field.message(entry) == message;
      agree &= field.valueOf(message) == (isOn ? field.value(entry++) : 0);
    }
    return agree && entry == field.size();
  }

  boolean agreesOn(Strings strings) {
    return IntStream.range(0, strings.size())
        .allMatch(code -> strings.codeOf(strings.get(code)) == code);
  }

  boolean agreesOn(TimestampRanks ranks) {
    boolean agree = true;
    for (int rank = 2; rank <= ranks.count(); rank++) {
      agree &= compare(ranks.example(rank - 1), ranks.example(rank)) < 0;
    }
    for (int event = 0; event < run.events(); event++) {
      int rank = ranks.of(event);
      agree &=
          run.hasTimestamp(event)
              ? rank > 0 && compare(event, ranks.example(rank)) == 0
              : rank == 0;
    }
    return agree;
  }

  private int compare(int event, int other) {
    return run.hasIntegerTimestamps()
        ? Long.compare(run.timestampFloor(event), run.timestampFloor(other))
        : run.timestamp(event).compareTo(run.timestamp(other));
  }

  boolean agreesOn(Variable variable) {
    boolean agree = true;
    for (int process = 0; process < run.processes(); process++) {
      long value = 0;
      for (int at = variable.first(process); at < variable.first(process + 1); at++) {
        int state = variable.state(at);
        agree &= state == 0 || variable.valueAt(process, state - 1) == value;
        value = variable.value(at);
        agree &= variable.valueAt(process, state) == value;
      }
      agree &= variable.valueAt(process, run.length(process)) == value;
    }
    return agree;
  }

  boolean agreesOn(MapVariable map) {
    boolean agree =
        map.firstOfKey(0) == 0
            && map.firstOfKey(map.keyCount()) == map.first(run.processes())
            && agreesOnSizes(map);
    boolean allIntegers = true;
    for (int key = 0; key < map.keyCount(); key++) {
      OptionalLong integer = integerOf(map.keyText(key));
      allIntegers &= integer.isPresent();
      agree &= map.keyOfCode(map.keyCode(key)) == key && agreesOnChanges(map, key);
      agree &= findsNoStranger(map, key, -1) && findsNoStranger(map, key, 1);
      agree &=
          integer.isPresent()
              ? map.keyInteger(key) == integer.getAsLong()
                  && map.keyOfInteger(integer.getAsLong()) == key
              : map.keyOfInteger(map.keyInteger(key)) != key;
    }
    return agree && map.hasIntegerKeys() == allIntegers;
  }

  /** Next to a key, a lookup finds nothing or the key that is there. */
  private static boolean findsNoStranger(MapVariable map, int key, int step) {
    long code = map.keyCode(key) + step;
    long integer = map.keyInteger(key) + step;
    int byCode = map.keyOfCode(code);
    int byInteger = map.keyOfInteger(integer);
    return (byCode < 0 || map.keyCode(byCode) == code)
        && (byInteger < 0 || map.keyInteger(byInteger) == integer);
  }

  /** Spares most texts the cost of an exception. */
  private static OptionalLong integerOf(String text) {
    return text.chars().allMatch(c -> c == '-' || Character.isDigit(c))
        ? TextTypes.integerOf(text)
        : OptionalLong.empty();
  }

  /** All slots together are as many as the changes, so each change is in just one. */
  private boolean agreesOnChanges(MapVariable map, int key) {
    BitSet holders = new BitSet();
    boolean agree = true;
    int end = map.firstOfKey(key + 1);
    int last = MapVariable.ABSENT;
    for (int slot = map.firstOfKey(key); slot < end; slot++) {
      int change = map.changeAt(slot);
      int process = map.process(change);
      int state = map.state(change);
      agree &= change > last && map.key(change) == key;
      agree &= map.first(process) <= change && change < map.first(process + 1);
      int before = holders.get(process) ? last : MapVariable.ABSENT;
      agree &= state == 0 || finds(map, process, state - 1, key, before);
      agree &= finds(map, process, state, key, change);
      if (slot + 1 == end || map.changeAt(slot + 1) >= map.first(process + 1)) {
        agree &= finds(map, process, run.length(process), key, change);
      }
      holders.set(process);
      last = change;
    }
    int other = holders.nextClearBit(Math.max(0, holders.nextSetBit(0)));
    agree &=
        other == run.processes() || finds(map, other, run.length(other), key, MapVariable.ABSENT);
    BitSet listed = new BitSet();
    map.addHolders(key, listed);
    return agree && listed.equals(holders);
  }

  private static boolean finds(MapVariable map, int process, int state, int key, int change) {
    boolean present = change >= 0 && !map.isRemoval(change);
    return map.changeIn(process, state, key) == change
        && map.contains(process, state, key) == present
        && map.valueAt(process, state, key) == (present ? map.value(change) : 0);
  }

  private boolean agreesOnSizes(MapVariable map) {
    Variable sizes = map.sizes();
    int[] presentOn = new int[map.keyCount()];
    Arrays.fill(presentOn, -1);
    boolean agree = true;
    for (int process = 0; process < run.processes(); process++) {
      int end = map.first(process + 1);
      int next = sizes.first(process);
      long size = 0;
      long assigned = 0;
      for (int change = map.first(process); change < end; change++) {
        size += (map.isRemoval(change) ? 0 : 1) - (presentOn[map.key(change)] == process ? 1 : 0);
        presentOn[map.key(change)] = map.isRemoval(change) ? -1 : process;
        if (size != assigned && (change + 1 == end || map.state(change + 1) > map.state(change))) {
          agree &=
              next < sizes.first(process + 1)
                  && sizes.state(next) == map.state(change)
                  && sizes.value(next++) == size;
          assigned = size;
        }
      }
      agree &= next == sizes.first(process + 1);
    }
    return agree && agreesOn(sizes);
  }
}
