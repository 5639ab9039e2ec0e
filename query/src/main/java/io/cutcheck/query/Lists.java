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
    for (int at = 0, size = list.size(); at < size; at++) {
      if (test.test(list.get(at))) {
        return true;
      }
    }
    return false;
  }

  public static <T> boolean none(List<T> list, Predicate<? super T> test) {
    return !any(list, test);
  }

  public static <T> boolean all(List<T> list, Predicate<? super T> test) {
    for (int at = 0, size = list.size(); at < size; at++) {
      if (!test.test(list.get(at))) {
        return false;
      }
    }
    return true;
  }

  public static <T, R> List<R> map(List<T> list, Function<? super T, ? extends R> change) {
    Object[] changed = new Object[list.size()];
    for (int at = 0; at < changed.length; at++) {
      changed[at] = change.apply(list.get(at));
    }
    return of(changed);
  }

  public static <T> List<T> filter(List<T> list, Predicate<? super T> test) {
    Object[] kept = new Object[list.size()];
    int count = 0;
    for (int at = 0; at < kept.length; at++) {
      T member = list.get(at);
      if (test.test(member)) {
        kept[count++] = member;
      }
    }
    return of(count == kept.length ? kept : Arrays.copyOf(kept, count));
  }

  public static <T, R> List<R> flatMap(
      List<T> list, Function<? super T, ? extends List<? extends R>> parts) {
    List<R> all = new ArrayList<>();
    for (int at = 0, size = list.size(); at < size; at++) {
      all.addAll(parts.apply(list.get(at)));
    }
    return List.copyOf(all);
  }

  public static <T> List<T> concat(List<? extends T> first, List<? extends T> second) {
    int middle = first.size();
    Object[] both = new Object[middle + second.size()];
    for (int at = 0; at < both.length; at++) {
      both[at] = at < middle ? first.get(at) : second.get(at - middle);
    }
    return of(both);
  }

  @SuppressWarnings("unchecked")
  private static <T> List<T> of(Object[] members) {
    return (List<T>) List.of(members);
  }
}
