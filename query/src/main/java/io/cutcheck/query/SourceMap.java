package io.cutcheck.query;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * Leads from a query's expanded text back to what was written, so that errors, warnings and reasons
 * can speak in the user's words. As in a compiler's expansion of macros, each token knows the use
 * of a definition, or of an argument, that it came from.
 */
public final class SourceMap {
  /**
   * One stretch of written text, as it was expanded at one place: the query, the body of a
   * definition, or an argument.
   *
   * @param use the call of the definition, or the name that stood for the argument; null for the
   *     query
   * @param title the definition's name with its arguments' names; null for the others
   * @param caller for an argument, the frame in whose text it is written; else null
   */
  record Frame(String text, Span whole, Place use, String title, Frame caller) {
    /** Frames are compared by identity, since one text may be expanded twice. */
    boolean encloses(Frame other) {
      Frame at = other;
      while (at != this && at.use != null) {
        at = at.use.frame;
      }
      return at == this;
    }
  }

  /** A span of a frame's text. */
  record Place(Frame frame, Span span) {
    String text() {
      return span.in(frame.text);
    }

    /** The place in the query through which this one was reached. */
    Place outermost() {
      return frame.use == null ? this : frame.use.outermost();
    }

    /** The use, in a frame that encloses this one, through which this place was reached. */
    Place seenFrom(Frame outer) {
      return frame == outer ? this : frame.use.seenFrom(outer);
    }
  }

  /** Where the token that starts here in the expanded text was written. */
  record Origin(int start, Place place) {}

  private final Frame query;
  private final Definitions definitions;

  /** In the order of the expanded text. Empty if that is the written one. */
  private final List<Origin> origins;

  private final int uses;

  private final Set<String> used;

  SourceMap(
      Frame query, Definitions definitions, List<Origin> origins, int uses, Set<String> used) {
    this.used = Set.copyOf(used);
    this.uses = uses;
    this.query = query;
    this.definitions = definitions;
    this.origins = origins;
  }

  /** How many tokens and uses of definitions and arguments it keeps. */
  int parts() {
    return origins.size() + uses;
  }

  /** The names of the parameters and definitions that were written out. */
  Set<String> used() {
    return used;
  }

  String written() {
    return query.text;
  }

  /** Those of the query's suite. */
  Definitions definitions() {
    return definitions;
  }

  /** The span in the innermost frame that has all of it. */
  Place place(Span span) {
    if (origins.isEmpty()) {
      int length = query.text.length();
      return new Place(
          query, new Span(Math.min(span.start(), length), Math.min(span.end(), length)));
    }
    Place first = tokenAt(span.start());
    Place last = tokenAt(Math.max(span.start(), span.end() - 1));
    while (!first.frame.encloses(last.frame)) {
      first = first.frame.use;
    }
    return new Place(first.frame, first.span.through(last.seenFrom(first.frame).span));
  }

  private Place tokenAt(int offset) {
    int found =
        Collections.binarySearch(
            origins, new Origin(offset, null), Comparator.comparingInt(Origin::start));
    return origins.get(found >= 0 ? found : Math.max(0, -found - 2)).place;
  }

  /** All of a definition is quoted by its use, and a part of one with its use. */
  String quote(Span span) {
    return quote(place(span));
  }

  private static String quote(Place place) {
    Frame frame = place.frame;
    if (frame.caller != null) {
      return quote(new Place(frame.caller, place.span));
    }
    String excerpt = place.span.excerpt(frame.text);
    if (frame.title == null) {
      return excerpt;
    }
    return place.span.equals(frame.whole)
        ? quote(frame.use)
        : excerpt + " in " + frame.use.span.excerpt(frame.use.frame.text);
  }

  /** An error in the expanded text, as one in the written query. */
  public QueryError locate(QueryError error) {
    return origins.isEmpty() ? error : errorAt(place(error.span()), error.getMessage());
  }

  /** An error in the written query, whose message shows the definitions that lead to the place. */
  static QueryError errorAt(Place start, String message) {
    StringBuilder trail = new StringBuilder();
    Place place = start;
    for (Frame frame = place.frame; frame.use != null; frame = place.frame) {
      if (frame.title != null) {
        trail.append(trail.isEmpty() ? "\nin" : "\nwhich is used in");
        trail.append(
            " the definition of %s:\n%s".formatted(frame.title, place.span.underline(frame.text)));
      }
      // A fault within an argument is the caller's. One of the whole may be in how it is used.
      boolean within = frame.caller != null && !place.span.equals(frame.whole);
      place = within ? new Place(frame.caller, place.span) : frame.use;
    }
    String last =
        place.frame.whole == null ? "\nwhich is used here:" : "\nwhich is used in the query:";
    return new QueryError(message + trail + (trail.isEmpty() ? "" : last), place.span);
  }
}
