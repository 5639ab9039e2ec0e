package io.cutcheck.cli;

import io.cutcheck.cluster.gate.VerdictPage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Two batches against one suite. A <i>seed</i> is what pairs their runs: the values of some tags,
 * or else a run's name. It keeps each seed's text, and a few bits for each seed and question.
 */
final class BatchComparison {
  /** By question, and by seed how many runs have it. */
  private record Side(Map<String, QuestionTally> tallies, Map<Integer, Integer> runs) {
    int runsOf(int seed) {
      return runs.getOrDefault(seed, 0);
    }
  }

  private final List<String> keys;
  private final int limit;
  private final Map<String, Integer> numbers = new LinkedHashMap<>();
  private final Side before;
  private final Side after;
  private final List<String> seeds;

  /** Pairs runs by the tags with these keys, and names so many seeds in each list. */
  BatchComparison(BatchVerdicts first, BatchVerdicts second, List<String> keys, int limit)
      throws IOException, InterruptedException {
    this.keys = keys;
    this.limit = limit;
    before = read(first);
    after = read(second);
    seeds = List.copyOf(numbers.keySet());
  }

  private Side read(BatchVerdicts batch) throws IOException, InterruptedException {
    var side = new Side(new LinkedHashMap<>(), new HashMap<>());
    batch.questions().forEach(it -> side.tallies.put(it.name(), new QuestionTally(it)));
    VerdictPage.Heading first = batch.questions().getFirst();
    batch.read(
        row -> {
          int seed =
              numbers.computeIfAbsent(seedOf(row, batch.batch().batch()), _ -> numbers.size());
          side.tallies.get(row.question().name()).add(seed, row);
          if (row.question().equals(first)) {
            side.runs.merge(seed, 1, Integer::sum);
          }
        });
    return side;
  }

  private String seedOf(VerdictRow row, String batch) {
    if (row.tags().keySet().containsAll(keys)) {
      return keys.stream()
          .map(key -> key + "=" + row.tags().get(key))
          .collect(Collectors.joining(" "));
    }
    String run = row.run();
    return run.endsWith("@" + batch) ? run.substring(0, run.length() - batch.length() - 1) : run;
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
    IntPredicate fixed = seed -> now.passes(seed) && after.runsOf(seed) >= before.runsOf(seed);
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
