package io.cutcheck.query;

import java.lang.ref.SoftReference;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * What has been worked out from a query's expressions alone, kept for the next run that it is asked
 * of. That work is charged to no meter, so no verdict depends on what is here. There are only a few
 * entries, and the collector may take them. Safe to share between threads: a race loses an entry.
 */
public final class PreparedForms {
  private static final int MOST_ENTRIES = 12;

  /** A longer query's forms would outweigh its suite. */
  private static final int MOST_CHARACTERS = 4096;

  /** A pure function with an immutable result. Keep it in a constant: it is known by identity. */
  public interface Form<T> extends Function<Expr, T> {}

  private record Entry(Form<?> form, Expr expr, Object result) {}

  private final int capacity;
  private volatile SoftReference<List<Entry>> latest;

  PreparedForms(String text) {
    capacity = text.length() > MOST_CHARACTERS ? 0 : MOST_ENTRIES;
  }

  @SuppressWarnings("unchecked")
  public <T> T get(Form<T> form, Expr expr) {
    List<Entry> entries =
        Objects.requireNonNullElse(latest == null ? null : latest.get(), List.of());
    for (Entry entry : entries) {
      if (entry.form() == form && Objects.equals(entry.expr(), expr)) {
        return (T) entry.result();
      }
    }
    T result = form.apply(expr);
    List<Entry> more = Lists.concat(List.of(new Entry(form, expr, result)), entries);
    latest = new SoftReference<>(List.copyOf(more.subList(0, Math.min(capacity, more.size()))));
    return result;
  }
}
