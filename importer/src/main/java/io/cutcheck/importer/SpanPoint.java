package io.cutcheck.importer;

import io.cutcheck.importer.OtlpSpan.SpanEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A span's start, one of its span events, or its end. Each becomes one event of the run. */
final class SpanPoint {
  enum PointKind {
    START,
    EVENT,
    END
  }

  final OtlpSpan span;
  final PointKind kind;
  final long time;

  /** Null unless the kind is {@code EVENT}. */
  final SpanEvent event;

  /** The points, of any process, that the spans' structure puts before this one. */
  final List<SpanPoint> certainlyAfter = new ArrayList<>();

  /** The points of the same process that come before this one unless something rules it out. */
  final List<SpanPoint> probablyAfter = new ArrayList<>();

  /**
   * For the end of a call whose server span outlasted it: the point of the server's process after
   * which the response probably left. Null otherwise, or once the order has ruled that point out.
   */
  SpanPoint probableResponse;

  /**
   * The start of its span's outermost ancestor in this process. Java's SDK reads the wall clock
   * only there.
   */
  long anchor;

  /** Whether the point has its place in the order. */
  boolean placed;

  SpanPoint(OtlpSpan span, PointKind kind, long time, SpanEvent event) {
    this.span = span;
    this.kind = kind;
    this.time = time;
    this.event = event;
  }

  String process() {
    return span.process();
  }

  List<SpanPoint> remoteCauses() {
    return Stream.concat(certainlyAfter.stream(), Stream.ofNullable(probableResponse))
        .filter(cause -> !cause.process().equals(process()))
        .toList();
  }

  /** A cause that its own process dates much later, as when the clock was set back. */
  Optional<SpanPoint> laterCause() {
    return certainlyAfter.stream()
        .filter(
            cause ->
                cause.process().equals(process()) && cause.time - time > SpanConstraints.USUAL_SKEW)
        .findFirst();
  }

  /** Whether it is a span event that was dated well outside its span. */
  boolean wasMoved() {
    return event != null && Math.abs(time - event.time()) > SpanConstraints.USUAL_SKEW;
  }

  String label() {
    return switch (kind) {
      case START -> "start " + span.name();
      case EVENT -> event.name();
      case END -> "end " + span.name();
    };
  }
}
