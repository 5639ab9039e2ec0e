package io.cutcheck.view.digest;

import io.cutcheck.view.digest.BatchDigest.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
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

  private static final String OTHERS = "other reasons";
  private static final int MOST_KEYS = 2048;
  private static final int MOST_LISTED = 8;

  private final class Members {
    private final List<String> names = new ArrayList<>();
    private int count;

    void add(int more, List<String> runs) {
      count += more;
      runs.stream().limit(mostNames - names.size()).forEach(names::add);
    }
  }

  private final int mostNames;
  private final Map<Kind, Map<String, Members>> kinds = new EnumMap<>(Kind.class);

  RunGroups(int mostNames) {
    this.mostNames = mostNames;
  }

  void add(Kind kind, String key, String run) {
    Map<String, Members> keys = kinds.computeIfAbsent(kind, _ -> new LinkedHashMap<>());
    String kept = keys.size() < MOST_KEYS || keys.containsKey(key) ? key : OTHERS;
    keys.computeIfAbsent(kept, _ -> new Members()).add(1, List.of(run));
  }

  List<BatchDigest.Group> list() {
    List<BatchDigest.Group> groups = new ArrayList<>();
    kinds.forEach(
        (kind, keys) -> {
          List<String> common = new ArrayList<>(keys.keySet());
          common.sort(Comparator.comparingInt(key -> -keys.get(key).count));
          Members others = new Members();
          for (int rank = 0; rank < common.size(); rank++) {
            String key = common.get(rank);
            if (rank < MOST_LISTED && !key.equals(OTHERS)) {
              groups.add(group(kind, key, keys.get(key)));
            } else {
              others.add(keys.get(key).count, keys.get(key).names);
            }
          }
          if (others.count > 0) {
            groups.add(group(kind, OTHERS, others));
          }
        });
    return groups;
  }

  private static BatchDigest.Group group(Kind kind, String key, Members members) {
    return new BatchDigest.Group(
        kind.name().toLowerCase(Locale.ROOT), key, members.count, List.copyOf(members.names));
  }

  private int worstKind() {
    return kinds.keySet().stream().mapToInt(Kind::ordinal).min().orElse(Integer.MAX_VALUE);
  }

  private int countOfWorstKind() {
    return kinds.values().stream()
        .limit(1)
        .flatMap(keys -> keys.values().stream())
        .mapToInt(members -> members.count)
        .sum();
  }
}
