package io.cutcheck.importer;

import io.cutcheck.importer.OtlpSpan.SpanRole;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Spans without repeats, in the order of their export. An id names one span, except that with
 * Zipkin's propagation a server's span has the id of the call that it serves.
 */
final class SpanSet {
  private static final String SERVER_HALF = "/server";

  private record SpanKey(String id, boolean isServer) {
    static SpanKey of(OtlpSpan span) {
      return new SpanKey(span.id(), span.role() == SpanRole.SERVER);
    }
  }

  private final Map<SpanKey, OtlpSpan> spans = new LinkedHashMap<>();

  Collection<OtlpSpan> all() {
    return spans.values();
  }

  /** Those of an export that are not here yet. Exporters retry, so a span may come twice. */
  List<OtlpSpan> newAmong(String source, List<OtlpSpan> export) throws ImportException {
    Map<SpanKey, OtlpSpan> added = new LinkedHashMap<>();
    for (OtlpSpan span : export) {
      SpanKey key = SpanKey.of(span);
      SpanKey otherKey = new SpanKey(span.id(), !key.isServer());
      OtlpSpan same = spans.getOrDefault(key, added.get(key));
      OtlpSpan otherHalf = spans.getOrDefault(otherKey, added.get(otherKey));
      if (same != null && !same.equals(span)) {
        throw conflict(source, same, span);
      }
      if (otherHalf != null && (key.isServer() ? otherHalf : span).role() != SpanRole.CLIENT) {
        throw conflict(source, otherHalf, span);
      }
      if (same == null) {
        added.put(key, span);
      }
    }
    return new ArrayList<>(added.values());
  }

  void addAll(List<OtlpSpan> added) {
    added.forEach(span -> spans.put(SpanKey.of(span), span));
  }

  /** By id. A server's span that shares its id gets its own, and becomes the child of the call. */
  static Map<String, OtlpSpan> withDistinctIds(List<OtlpSpan> spans) {
    Map<String, OtlpSpan> clients = new HashMap<>();
    spans.stream()
        .filter(it -> it.role() == SpanRole.CLIENT)
        .forEach(it -> clients.put(it.id(), it));
    Map<String, OtlpSpan> sharing = new HashMap<>();
    for (OtlpSpan span : spans) {
      if (span.role() == SpanRole.SERVER
          && (clients.containsKey(span.id()) || span.id().equals(span.parent()))) {
        sharing.put(span.id(), span);
      }
    }
    Map<String, OtlpSpan> byId = new LinkedHashMap<>();
    for (OtlpSpan span : spans) {
      OtlpSpan distinct = span;
      if (sharing.get(span.id()) == span) {
        distinct = span.withIds(span.id() + SERVER_HALF, span.id());
      } else if (sharing.get(span.parent()) instanceof OtlpSpan server
          && !isOnlyBeside(span, clients.get(span.parent()), server)) {
        distinct = span.withIds(span.id(), span.parent() + SERVER_HALF);
      }
      byId.put(distinct.id(), distinct);
    }
    return byId;
  }

  private static boolean isOnlyBeside(OtlpSpan child, OtlpSpan client, OtlpSpan server) {
    return client != null
        && client.process().equals(child.process())
        && !server.process().equals(child.process());
  }

  private static ImportException conflict(String source, OtlpSpan one, OtlpSpan other) {
    String field =
        !one.origin().equals(other.origin())
            ? "resource or scope"
            : one.start() != other.start() || one.end() != other.end()
                ? "times"
                : !one.name().equals(other.name()) || !Objects.equals(one.parent(), other.parent())
                    ? "name or parent"
                    : "kind, status, attributes, events or links";
    return new ImportException(
        "%s: two different spans have the id %s: \"%.80s\" on %.80s and \"%.80s\" on %.80s, which differ in their %s"
            .formatted(
                source, one.id(), one.name(), one.process(), other.name(), other.process(), field));
  }
}
