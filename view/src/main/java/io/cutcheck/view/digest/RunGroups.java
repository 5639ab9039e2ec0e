package io.cutcheck.view.digest;

import io.cutcheck.view.digest.BatchDigest.Kind;
import io.cutcheck.view.issues.Fingerprint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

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

  /** By the key of a group whose failures follow from another question's, that one's. */
  private final Map<String, Fingerprint> followed = new HashMap<>();

  RunGroups(int mostNames) {
    this.mostNames = mostNames;
  }

  void add(Kind kind, String key, RunTraits run, List<String> leadUp) {
    Map<String, List<Member>> keys = kinds.computeIfAbsent(kind, _ -> new LinkedHashMap<>());
    String kept =
        keys.size() < MOST_KEYS || keys.containsKey(key) || key.equals(UNREAD) ? key : OTHERS;
    keys.computeIfAbsent(kept, _ -> new ArrayList<>()).add(new Member(run, leadUp));
  }

  /** A failure that belongs to that of another question in the same run. */
  void addFollowing(Fingerprint origin, RunTraits run) {
    String key =
        "follows from " + origin.question() + (origin.key() == null ? "" : ": " + origin.key());
    if (origin.key() != null && followed.size() < MOST_KEYS) {
      followed.put(key, origin);
    }
    add(Kind.FAILED, key, run, List.of());
  }

  int failures() {
    return kinds.getOrDefault(Kind.FAILED, Map.of()).values().stream().mapToInt(List::size).sum();
  }

  /**
   * @param passing the runs that had no problem with the query
   */
  List<BatchDigest.Group> list(PassingRuns passing) {
    List<BatchDigest.Group> groups = new ArrayList<>();
    kinds.forEach(
        (kind, keys) -> {
          List<String> ranked = new ArrayList<>(keys.keySet());
          ranked.sort(Comparator.comparingInt(key -> -keys.get(key).size()));
          List<String> commonest =
              ranked.stream().filter(key -> !key.equals(OTHERS)).limit(MOST_LISTED).toList();
          // Those that are unread may be anything, so they are never among the other reasons.
          List<String> listed =
              ranked.stream().filter(key -> commonest.contains(key) || key.equals(UNREAD)).toList();
          for (String key : listed) {
            groups.add(group(kind, key, List.of(key), passing));
          }
          ranked.removeAll(listed);
          if (!ranked.isEmpty()) {
            groups.add(group(kind, OTHERS, ranked, PassingRuns.none()));
          }
        });
    return groups;
  }

  private BatchDigest.Group group(Kind kind, String title, List<String> keys, PassingRuns passing) {
    List<Member> members = keys.stream().flatMap(key -> kinds.get(kind).get(key).stream()).toList();
    List<RunTraits> runs =
        members.stream()
            .map(Member::run)
            .sorted(Comparator.comparingInt(RunTraits::events))
            .toList();
    return new BatchDigest.Group(
        kind.name().toLowerCase(Locale.ROOT),
        title,
        runs.size(),
        runs.stream().limit(mostNames).map(RunTraits::name).toList(),
        runs.getFirst().events(),
        CommonTraits.tags(runs, passing),
        CommonTraits.events(members.stream().map(Member::leadUp).toList()),
        followed.get(title),
        null);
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
