package io.cutcheck.importer;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import io.cutcheck.importer.OtlpSpan.SpanOrigin;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds processes that stand for several service instances. Their events are put in one order, by
 * their clocks, so no race between those instances can be found.
 */
record MergedInstances(Collection<SpanOrigin> origins) {
  /** An instance has one resource, so a process with several is several instances. */
  List<String> warnings() {
    var resources =
        origins.stream()
            .collect(
                groupingBy(
                    SpanOrigin::process, TreeMap::new, mapping(SpanOrigin::resource, toSet())));
    return resources.entrySet().stream()
        .filter(process -> process.getValue().size() > 1)
        .map(
            process ->
                ("%s: %d instances, which differ in %s, are merged into this one process, which"
                        + " hides races between them. Give each its own service.instance.id")
                    .formatted(
                        process.getKey(),
                        process.getValue().size(),
                        differingKey(process.getValue())))
        .toList();
  }

  /** Instances with equal resources can't be noticed, only suspected. */
  Optional<String> note() {
    return origins.stream()
        .filter(origin -> !origin.namesItsInstance())
        .map(SpanOrigin::process)
        .min(String::compareTo)
        .map(
            ("%s has no service.instance.id, nor both host.name and process.pid. If such a service"
                    + " has several instances, they are merged into one process, which hides races"
                    + " between them")
                ::formatted);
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
