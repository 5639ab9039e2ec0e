package io.cutcheck.importer;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The attributes that a span or span event lacks, though others of its name in its process have
 * them. It must not seem to have an earlier one's value.
 */
final class StaleAttributes {
  private final Map<String, Set<String>> keysByLabel = new HashMap<>();
  private final Set<String> withValue = new LinkedHashSet<>();

  StaleAttributes(ProcessTimeline timeline) {
    for (SpanPoint point : timeline.points()) {
      keysByLabel.computeIfAbsent(point.label(), _ -> new HashSet<>()).addAll(keysOf(point));
    }
  }

  /** Those that the point sets or, in some order, resets. */
  Set<String> usualKeysOf(SpanPoint point) {
    return keysByLabel.get(point.label());
  }

  /** Takes the points in their order. */
  List<String> at(SpanPoint point) {
    Set<String> own = keysOf(point);
    Set<String> usual = usualKeysOf(point);
    List<String> stale =
        withValue.stream().filter(key -> usual.contains(key) && !own.contains(key)).toList();
    stale.forEach(withValue::remove);
    withValue.addAll(own);
    return stale;
  }

  private static Set<String> keysOf(SpanPoint point) {
    return switch (point.kind) {
      case START -> point.span.attributes().keySet();
      case EVENT -> point.event.attributes().keySet();
      case END -> Set.of();
    };
  }
}
