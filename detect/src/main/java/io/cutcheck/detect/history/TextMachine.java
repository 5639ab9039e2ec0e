package io.cutcheck.detect.history;

import io.cutcheck.query.Json;
import io.cutcheck.query.Surrogates;
import io.cutcheck.query.Tabular.RowKind;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A register of strings that are appended to. A string matters only while it starts one that some
 * operation looks for. So a state is the first of those, in their order, with a length; and all
 * other strings are one state, which keeps the wrong orders of appends from multiplying.
 */
final class TextMachine implements Machine {
  private static final long OTHER = Long.MAX_VALUE;

  private final String[] sought;
  private final RowKind[] kinds;
  private final String[] texts;
  private final long[] finds;
  private final long[] stores;
  private final BitSet ensures = new BitSet();

  TextMachine(Operations all, int[] operations) {
    this.kinds = IntStream.of(operations).mapToObj(all::kind).toArray(RowKind[]::new);
    this.texts =
        IntStream.of(operations)
            .mapToObj(it -> all.texts.apply(all.argument(it, 0)))
            .toArray(String[]::new);
    IntStream.range(0, operations.length)
        .filter(at -> all.shape(operations[at]).ensures())
        .forEach(ensures::set);
    this.sought =
        Stream.of(
                Stream.of(""),
                IntStream.range(0, texts.length).filter(this::seeks).mapToObj(at -> texts[at]),
                ensures.stream().mapToObj(at -> all.texts.apply(all.value(operations[at]))))
            .flatMap(it -> it)
            .distinct()
            .sorted()
            .toArray(String[]::new);
    this.finds =
        IntStream.range(0, texts.length)
            .mapToLong(at -> seeks(at) ? stateOf(texts[at]) : OTHER)
            .toArray();
    this.stores =
        IntStream.range(0, texts.length)
            .mapToLong(
                at ->
                    kinds[at] == RowKind.WRITE || kinds[at] == RowKind.SWAP
                        ? stateOf(all.texts.apply(all.value(operations[at])))
                        : OTHER)
            .toArray();
  }

  private boolean seeks(int operation) {
    return kinds[operation] != RowKind.WRITE && kinds[operation] != RowKind.APPEND;
  }

  private long stateOf(String text) {
    int found = Arrays.binarySearch(sought, text);
    int first = found < 0 ? ~found : found;
    return first < sought.length && sought[first].startsWith(text)
        ? stateOf(first, text.length())
        : OTHER;
  }

  private static long stateOf(int first, int length) {
    return (long) first << Integer.SIZE | length;
  }

  private String textOf(long state) {
    return sought[(int) (state >> Integer.SIZE)].substring(0, (int) state);
  }

  @Override
  public long start() {
    return stateOf("");
  }

  @Override
  public long after(long state, int operation) {
    return switch (kinds[operation]) {
      case WRITE -> stores[operation];
      case SWAP ->
          state == finds[operation] || state == stores[operation] && ensures.get(operation)
              ? stores[operation]
              : REFUSED;
      case READ -> state == finds[operation] ? state : REFUSED;
      case DIFFERS -> state == finds[operation] ? REFUSED : state;
      default -> state == OTHER ? OTHER : appended(state, texts[operation]);
    };
  }

  private long appended(long state, String more) {
    int first = (int) (state >> Integer.SIZE);
    return sought[first].startsWith(more, (int) state)
        ? state + more.length()
        : stateOf(textOf(state) + more);
  }

  @Override
  public boolean onlyLooks(int operation) {
    return kinds[operation] == RowKind.READ || kinds[operation] == RowKind.DIFFERS;
  }

  @Override
  public boolean overwrites(int operation) {
    return kinds[operation] == RowKind.WRITE;
  }

  @Override
  public long certainlyAfter(int operation) {
    return switch (kinds[operation]) {
      case WRITE, SWAP -> stores[operation];
      case READ -> finds[operation];
      default -> REFUSED;
    };
  }

  @Override
  public Object effectOf(int operation) {
    return kinds[operation] == RowKind.APPEND
        ? texts[operation]
        : List.of(kinds[operation], finds[operation], stores[operation], ensures.get(operation));
  }

  @Override
  public boolean isFinite() {
    return true;
  }

  @Override
  public int cost(long state) {
    return state == OTHER ? 0 : 4 + (int) state / 32;
  }

  @Override
  public String describe(long state) {
    return state == OTHER
        ? "a string that nothing finds"
        : Json.quote(Surrogates.shorten(textOf(state), 80));
  }
}
