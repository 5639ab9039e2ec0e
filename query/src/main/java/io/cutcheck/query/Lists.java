package io.cutcheck.query;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * What a stream would do, for the short lists of a syntax tree. Setting a stream up costs several
 * times as much as walking such a list, and was a third of a small run's time
 * (journal/small-runs.md). The results are unmodifiable, and may not hold null.
 */
public final class Lists {
  private Lists() {}

  public static <T> boolean any(List<T> list, Predicate<? super T> test) {
    for (T member : copy(list)) {
      if (test.test(member)) {
        return true;
      }
    }
    return false;
  }

  public static <T> boolean none(List<T> list, Predicate<? super T> test) {
    return !any(list, test);
  }

  public static <T> boolean all(List<T> list, Predicate<? super T> test) {
    for (T member : copy(list)) {
      if (!test.test(member)) {
        return false;
      }
    }
    return true;
  }

  public static <T, R> List<R> map(List<T> list, Function<? super T, ? extends R> change) {
    T[] members = copy(list);
    Object[] changed = new Object[members.length];
    for (int at = 0; at < changed.length; at++) {
      changed[at] = change.apply(members[at]);
    }
    return of(changed, changed.length);
  }

  public static <T> List<T> filter(List<T> list, Predicate<? super T> test) {
    T[] members = copy(list);
    int count = 0;
    for (T member : members) {
      if (test.test(member)) {
        members[count++] = member;
      }
    }
    return of(members, count);
  }

  public static <T, R> List<R> flatMap(
      List<T> list, Function<? super T, ? extends List<? extends R>> parts) {
    var all = new ArrayList<R>();
    for (T member : copy(list)) {
      all.addAll(parts.apply(member));
    }
    return of(all.toArray(), all.size());
  }

  public static <T> List<T> concat(List<? extends T> first, List<? extends T> second) {
    Object[] start = first.toArray();
    Object[] end = second.toArray();
    Object[] both = Arrays.copyOf(start, start.length + end.length);
    System.arraycopy(end, 0, both, start.length, end.length);
    return of(both, both.length);
  }

  /** Lists of many classes pass through here, so each call on one costs more than this copy. */
  @SuppressWarnings("unchecked")
  private static <T> T[] copy(List<T> list) {
    return (T[]) list.toArray();
  }

  @SuppressWarnings("unchecked")
  private static <T> List<T> of(Object[] members, int count) {
    return (List<T>)
        switch (count) {
          case 0 -> List.of();
          case 1 -> List.of(members[0]);
          case 2 -> List.of(members[0], members[1]);
          default -> List.of(count == members.length ? members : Arrays.copyOf(members, count));
        };
  }
}
