package io.cutcheck.query;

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
    return of(changed, changed.length);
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
    return of(kept, count);
  }

  public static <T, R> List<R> flatMap(
      List<T> list, Function<? super T, ? extends List<? extends R>> parts) {
    Object[] all = new Object[list.size()];
    int count = 0;
    for (int at = 0, size = list.size(); at < size; at++) {
      List<? extends R> some = parts.apply(list.get(at));
      int more = some.size();
      all = count + more > all.length ? Arrays.copyOf(all, 2 * count + more) : all;
      for (int inner = 0; inner < more; inner++) {
        all[count++] = some.get(inner);
      }
    }
    return of(all, count);
  }

  public static <T> List<T> concat(List<? extends T> first, List<? extends T> second) {
    int middle = first.size();
    Object[] both = new Object[middle + second.size()];
    for (int at = 0; at < both.length; at++) {
      both[at] = at < middle ? first.get(at) : second.get(at - middle);
    }
    return of(both, both.length);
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
