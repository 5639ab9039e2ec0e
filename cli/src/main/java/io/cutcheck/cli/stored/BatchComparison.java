package io.cutcheck.cli.stored;

import io.cutcheck.cli.TextFormat;
import io.cutcheck.cluster.common.NameRule;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Two batches against one suite. A <i>seed</i> is what pairs their runs: the values of some tags,
 * or else a run's name. It keeps each run's name and each seed's text, and a few bits for each seed
 * and question.
 */
final class BatchComparison {
  /** By question; by seed how many runs have it; and the rows of the rejected runs. */
  private record Side(
      String batch,
      Map<String, QuestionTally> tallies,
      Map<Integer, Integer> runs,
      List<VerdictRow> rejected) {
    int runsOf(int seed) {
      return runs.getOrDefault(seed, 0);
    }
  }

  private final List<String> keys;
  private final int limit;
  private final Map<String, Integer> numbers = new LinkedHashMap<>();
  private final Map<String, Set<String>> seedsByName = new HashMap<>();
  private final Side before;
  private final Side after;
  private final List<String> seeds;

  /** Whether the later batch has a rejected run that may be of any seed. */
  private final boolean hasStrayRejection;

  /** Pairs runs by the tags with these keys, and names so many seeds in each list. */
  BatchComparison(BatchVerdicts first, BatchVerdicts second, List<String> keys, int limit)
      throws IOException, InterruptedException {
    this.keys = keys;
    this.limit = limit;
    before = read(first);
    after = read(second);
    placeRejections(before);
    hasStrayRejection = !placeRejections(after);
    seeds = List.copyOf(numbers.keySet());
  }

  private Side read(BatchVerdicts batch) throws IOException, InterruptedException {
    var side =
        new Side(batch.batch().batch(), new LinkedHashMap<>(), new HashMap<>(), new ArrayList<>());
    batch.questions().forEach(it -> side.tallies.put(it.name(), new QuestionTally(it)));
    batch.read(
        row -> {
          if (row.isRejected()) {
            side.rejected.add(row);
          } else {
            String name = nameOf(row, side);
            String seed = seedOf(row).orElse(name);
            seedsByName.computeIfAbsent(name, _ -> new HashSet<>()).add(seed);
            count(row, seed, side);
          }
        });
    return side;
  }

  /** A rejection has no tags, so it gets its namesake's seed. Returns whether all are placed. */
  private boolean placeRejections(Side side) {
    boolean byName =
        seedsByName.entrySet().stream().allMatch(it -> it.getValue().equals(Set.of(it.getKey())));
    boolean allPlaced = true;
    for (VerdictRow row : side.rejected) {
      String name = nameOf(row, side);
      Set<String> known = seedsByName.getOrDefault(name, Set.of());
      count(row, known.size() == 1 ? known.iterator().next() : name, side);
      allPlaced &= known.size() == 1 || byName && NameRule.isValid(name);
    }
    return allPlaced;
  }

  private void count(VerdictRow row, String seed, Side side) {
    int number = numbers.computeIfAbsent(seed, _ -> numbers.size());
    side.tallies.get(row.question().name()).add(number, row);
    if (row.question().name().equals(side.tallies.keySet().iterator().next())) {
      side.runs.merge(number, 1, Integer::sum);
    }
  }

  private Optional<String> seedOf(VerdictRow row) {
    return Optional.of(row.tags())
        .filter(tags -> tags.keySet().containsAll(keys))
        .map(
            tags ->
                keys.stream()
                    .map(key -> key + "=" + tags.get(key))
                    .collect(Collectors.joining(" ")));
  }

  /** As its sender called it. */
  private static String nameOf(VerdictRow row, Side side) {
    String run = row.isRejected() ? row.run().replaceFirst("\\+(again|twice)$", "") : row.run();
    return run.replaceFirst("(@" + Pattern.quote(side.batch) + ")+$", "");
  }

  List<String> lines() {
    var lines = new ArrayList<String>();
    long shared = before.runs.keySet().stream().filter(after.runs::containsKey).count();
    lines.add(
        "%s in both, %s only before, %s only after"
            .formatted(
                TextFormat.count(shared, "seed"),
                TextFormat.number(before.runs.size() - shared),
                TextFormat.number(after.runs.size() - shared)));
    var questions = new LinkedHashSet<>(before.tallies.keySet());
    questions.addAll(after.tallies.keySet());
    for (String question : questions) {
      QuestionTally old = before.tallies.get(question);
      QuestionTally now = after.tallies.get(question);
      lines.add("%s: %s -> %s".formatted(question, inWords(old), inWords(now)));
      if (old != null && now != null) {
        addFlips(old, now, lines);
      }
    }
    return lines;
  }

  private static String inWords(QuestionTally tally) {
    return tally == null ? "not asked" : tally.inWords();
  }

  private void addFlips(QuestionTally old, QuestionTally now, List<String> lines) {
    if (!old.asksTheSameAs(now)) {
      lines.add("  the question has changed, so no seed is compared");
      return;
    }
    // With fewer runs of a seed, the one that failed may be the one that is missing.
    IntPredicate fixed =
        seed -> !hasStrayRejection && now.passes(seed) && after.runsOf(seed) >= before.runsOf(seed);
    IntPredicate stays = seed -> old.failing().get(seed) && now.failing().get(seed);
    add("broken", now, old::passes, lines);
    add("failing, with no clean pass before", now, stays.or(old::passes).negate(), lines);
    add("still failing", now, stays, lines);
    add("failed before; now missing, undecided or doubted", old, stays.or(fixed).negate(), lines);
    add("fixed", old, fixed, lines);
  }

  private void add(String title, QuestionTally among, IntPredicate wanted, List<String> lines) {
    List<String> found =
        among.failing().stream().filter(wanted).mapToObj(seeds::get).sorted().toList();
    if (!found.isEmpty()) {
      lines.add(
          "  %s (%s): %s%s"
              .formatted(
                  title,
                  TextFormat.number(found.size()),
                  found.stream().limit(limit).collect(Collectors.joining(", ")),
                  found.size() > limit ? ", ..." : ""));
    }
  }
}
