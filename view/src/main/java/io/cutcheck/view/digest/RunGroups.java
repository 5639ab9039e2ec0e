package io.cutcheck.view.digest;

import io.cutcheck.view.digest.BatchDigest.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * Groups runs by the kind of their problem and by its key. The rarest keys of a kind are listed as
 * one group.
 */
final class RunGroups {
  /** By the most severe kind that each has, then by how many runs have it. */
  static final Comparator<RunGroups> MOST_SEVERE_FIRST =
      Comparator.comparingInt(RunGroups::worstKind)
          .thenComparingInt(groups -> -groups.countOfWorstKind());

  /** The key of verdicts whose reports are not yet read. */
  static final String UNREAD = "";

  private static final String OTHERS = "other reasons";
  private static final int MOST_KEYS = 2048;
  private static final int MOST_LISTED = 8;

  private record Member(RunTraits run, List<String> leadUp) {}

  private final int mostNames;
  private final Map<Kind, Map<String, List<Member>>> kinds = new EnumMap<>(Kind.class);

  RunGroups(int mostNames) {
    this.mostNames = mostNames;
  }

  void add(Kind kind, String key, RunTraits run, List<String> leadUp) {
    Map<String, List<Member>> keys = kinds.computeIfAbsent(kind, _ -> new LinkedHashMap<>());
    String kept = keys.size() < MOST_KEYS || keys.containsKey(key) ? key : OTHERS;
    keys.computeIfAbsent(kept, _ -> new ArrayList<>()).add(new Member(run, leadUp));
  }

  /** How many runs failed with each key. */
  Map<String, Integer> failures() {
    Map<String, Integer> counts = new LinkedHashMap<>();
    kinds.getOrDefault(Kind.FAILED, Map.of()).forEach((key, runs) -> counts.put(key, runs.size()));
    return counts;
  }

  /**
   * New failures first, so that a rare new one is never lost among the "other reasons".
   *
   * @param passing the runs that had no problem with the query
   * @param earlier the {@link #failures} of the batch before, if there is one
   */
  List<BatchDigest.Group> list(List<RunTraits> passing, Optional<Map<String, Integer>> earlier) {
    List<BatchDigest.Group> groups = new ArrayList<>();
    kinds.forEach(
        (kind, keys) -> {
          Optional<Map<String, Integer>> compared = earlier.filter(_ -> kind == Kind.FAILED);
          List<String> ranked = new ArrayList<>(keys.keySet());
          ranked.sort(
              Comparator.<String, Boolean>comparing(key -> !isNew(key, compared))
                  .thenComparingInt(key -> -keys.get(key).size()));
          List<String> listed =
              ranked.stream().filter(key -> !key.equals(OTHERS)).limit(MOST_LISTED).toList();
          listed.forEach(key -> groups.add(group(kind, key, List.of(key), passing, compared)));
          ranked.removeAll(listed);
          if (!ranked.isEmpty()) {
            groups.add(group(kind, OTHERS, ranked, List.of(), compared));
          }
        });
    return groups;
  }

  /** Keys beyond the limit can't be told apart, so they count as new. */
  private static boolean isNew(String key, Optional<Map<String, Integer>> earlier) {
    return earlier.isPresent() && (key.equals(OTHERS) || !earlier.get().containsKey(key));
  }

  private BatchDigest.Group group(
      Kind kind,
      String title,
      List<String> keys,
      List<RunTraits> passing,
      Optional<Map<String, Integer>> earlier) {
    List<Member> members = keys.stream().flatMap(key -> kinds.get(kind).get(key).stream()).toList();
    List<RunTraits> runs =
        members.stream()
            .map(Member::run)
            .sorted(Comparator.comparingInt(RunTraits::events))
            .toList();
    boolean anyNew = keys.stream().anyMatch(key -> isNew(key, earlier));
    boolean unknown =
        earlier.isEmpty()
            || !earlier.get().isEmpty()
                && (title.equals(UNREAD) || anyNew && earlier.get().containsKey(UNREAD));
    return new BatchDigest.Group(
        kind.name().toLowerCase(Locale.ROOT),
        title,
        runs.size(),
        runs.stream().limit(mostNames).map(RunTraits::name).toList(),
        runs.getFirst().events(),
        CommonTraits.tags(runs, passing),
        CommonTraits.events(members.stream().map(Member::leadUp).toList()),
        unknown ? null : anyNew ? BatchDigest.NEW : BatchDigest.STILL_FAILING,
        keys.stream().mapToInt(key -> earlier.orElse(Map.of()).getOrDefault(key, 0)).sum());
  }

  /** The earlier failures that no run has now, the commonest first. */
  List<BatchDigest.Stopped> stopped(Map<String, Integer> earlier) {
    Map<String, Integer> now = failures();
    if (now.containsKey(UNREAD) || now.containsKey(OTHERS)) {
      return List.of();
    }
    return earlier.keySet().stream()
        .filter(key -> !now.containsKey(key))
        .filter(key -> now.isEmpty() || !key.equals(UNREAD) && !key.equals(OTHERS))
        .sorted(Comparator.comparingInt(key -> -earlier.get(key)))
        .limit(MOST_LISTED)
        .map(key -> new BatchDigest.Stopped(key, earlier.get(key)))
        .toList();
  }

  private int worstKind() {
    return kinds.keySet().stream().mapToInt(Kind::ordinal).min().orElse(Integer.MAX_VALUE);
  }

  private int countOfWorstKind() {
    return kinds.values().stream()
        .limit(1)
        .flatMap(keys -> keys.values().stream())
        .mapToInt(List::size)
        .sum();
  }
}
