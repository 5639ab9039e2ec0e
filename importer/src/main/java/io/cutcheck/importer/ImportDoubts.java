package io.cutcheck.importer;

import io.cutcheck.trace.StoredDoubts;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * All that an importer doubts about one run. It is the only source of an import's warnings, of the
 * doubts that are stored with the run, and of whether that is sealed, so they can't disagree.
 */
public final class ImportDoubts {
  /** Of each kind. The others are only counted. */
  private static final int MOST_TEXTS = 4;

  private static final int LONGEST_TEXT = 480;

  private final Map<DoubtKind, List<String>> texts = new EnumMap<>(DoubtKind.class);
  private final Map<DoubtKind, Long> untold = new EnumMap<>(DoubtKind.class);

  public void add(DoubtKind kind, String text) {
    List<String> own = texts.computeIfAbsent(kind, _ -> new ArrayList<>());
    String told = text.length() > LONGEST_TEXT ? text.substring(0, LONGEST_TEXT) + "..." : text;
    if (own.contains(told)) {
      return;
    }
    if (own.size() < MOST_TEXTS) {
      own.add(told);
    } else {
      untold.merge(kind, 1L, Long::sum);
    }
  }

  void addAll(ImportDoubts others) {
    others.texts.forEach((kind, theirs) -> theirs.forEach(text -> add(kind, text)));
    others.untold.forEach((kind, count) -> untold.merge(kind, count, Long::sum));
  }

  /** Makes notes of the doubts that the user has ruled out. */
  public void accept(Set<DoubtKind> kinds, Collection<String> notes) {
    for (DoubtKind kind : List.copyOf(texts.keySet())) {
      if (kind.canBeAccepted() && kinds.contains(kind)) {
        textsOf(kind).forEach(text -> notes.add("accepted (" + kind + "): " + text));
        texts.remove(kind);
      }
    }
  }

  boolean lacksEvents() {
    return texts.keySet().stream().anyMatch(DoubtKind::lacksEvents);
  }

  public List<String> warnings() {
    return texts.keySet().stream()
        .flatMap(kind -> textsOf(kind).stream().map(text -> text + " (" + kind + ")"))
        .toList();
  }

  /** The variables in which the run keeps them. */
  public Map<String, String> variables() {
    Map<String, String> variables = new LinkedHashMap<>();
    for (DoubtKind kind : texts.keySet()) {
      variables.put(StoredDoubts.PREFIX + kind, String.join(". ", textsOf(kind)));
    }
    return variables;
  }

  private List<String> textsOf(DoubtKind kind) {
    List<String> all = new ArrayList<>(texts.get(kind));
    if (untold.containsKey(kind)) {
      all.add(untold.get(kind) + " more of this kind");
    }
    return all;
  }
}
