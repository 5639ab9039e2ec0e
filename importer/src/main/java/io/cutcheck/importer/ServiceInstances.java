package io.cutcheck.importer;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import io.cutcheck.importer.OtlpSpan.SpanOrigin;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Gives each service instance a process of its own. The events of one process are put in one order,
 * by their clocks, so no race between instances that share one can be found.
 */
final class ServiceInstances {
  /** Resources that differ in one of these are different instances, though their ids are equal. */
  private static final List<String> IDENTITY =
      List.of(
          "service.namespace",
          "deployment.environment.name",
          "deployment.environment",
          "k8s.cluster.name",
          "k8s.namespace.name",
          "k8s.pod.name",
          "host.name",
          "host.hostname",
          "k8s.container.name",
          "container.name",
          "process.pid",
          "k8s.pod.uid",
          "container.id",
          "faas.instance",
          "faas.id",
          "host.id");

  private ServiceInstances() {}

  /** The same spans, where instances that shared a name have that with what tells them apart. */
  static List<OtlpSpan> separate(Collection<OtlpSpan> spans, Collection<String> notes) {
    Map<SpanOrigin, SpanOrigin> separated = new IdentityHashMap<>();
    originsByProcess(spans)
        .forEach(
            (process, origins) -> {
              List<String> keys = distinguishingKeys(origins);
              for (SpanOrigin origin : origins) {
                String suffix = valuesOf(origin, keys).stream().map("@"::concat).collect(joining());
                separated.put(origin, origin.named(process + suffix));
              }
              if (!keys.isEmpty()) {
                notes.add(
                    "%s is several instances, so each has its %s in its name"
                        .formatted(process, String.join(" and ", keys)));
              }
            });
    return spans.stream().map(span -> span.withOrigin(separated.get(span.origin()))).toList();
  }

  /** Doubts each process that may still be several instances. */
  static void doubtMerged(Map<String, OtlpSpan> spans, ImportDoubts doubts) {
    Map<String, Long> entries =
        spans.values().stream()
            .filter(span -> isEntry(span, spans.get(span.parent())))
            .collect(groupingBy(OtlpSpan::process, counting()));
    originsByProcess(spans.values())
        .forEach(
            (process, origins) -> {
              var resources = origins.stream().map(SpanOrigin::resource).collect(toSet());
              if (resources.size() > 1) {
                doubts.add(
                    DoubtKind.MERGED_INSTANCES,
                    ("%s: %d instances, which differ in %s, are merged into this one process, which"
                            + " hides races between them. Give each its own service.instance.id")
                        .formatted(process, resources.size(), differingKey(resources)));
              } else if (!origins.getFirst().namesItsInstance()
                  && entries.getOrDefault(process, 0L) > 1) {
                doubts.add(
                    DoubtKind.MERGED_INSTANCES,
                    ("%s has no service.instance.id, nor both host.name and process.pid. If it has"
                            + " several instances, they are merged into one process, which hides"
                            + " races between them")
                        .formatted(process));
              }
            });
  }

  /** A process that is entered once is one instance, whatever its resource says. */
  private static boolean isEntry(OtlpSpan span, OtlpSpan parent) {
    return parent == null || span.remoteParent() || !parent.process().equals(span.process());
  }

  /** By identity: an origin may be large, and spans share it. */
  private static Map<String, List<SpanOrigin>> originsByProcess(Collection<OtlpSpan> spans) {
    Set<SpanOrigin> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    return spans.stream()
        .filter(span -> seen.add(span.origin()))
        .collect(groupingBy(OtlpSpan::process, TreeMap::new, mapping(OtlpSpan::origin, toList())));
  }

  /**
   * A key that some resources lack tells nothing: an SDK may learn it only after its first spans.
   */
  private static List<String> distinguishingKeys(List<SpanOrigin> origins) {
    List<String> keys = new ArrayList<>();
    long instances = 1;
    for (String key : IDENTITY) {
      if (origins.stream().allMatch(origin -> origin.resource().containsKey(key))) {
        keys.add(key);
        long told = origins.stream().map(origin -> valuesOf(origin, keys)).distinct().count();
        if (told == instances) {
          keys.removeLast();
        }
        instances = told;
      }
    }
    return keys;
  }

  private static List<String> valuesOf(SpanOrigin origin, List<String> keys) {
    return keys.stream().map(origin.resource()::get).map(Objects::toString).toList();
  }

  private static String differingKey(Set<Map<String, Object>> resources) {
    return resources.stream()
        .flatMap(resource -> resource.keySet().stream())
        .distinct()
        .sorted()
        .filter(key -> resources.stream().map(resource -> resource.get(key)).distinct().count() > 1)
        .findFirst()
        .orElseThrow();
  }
}
