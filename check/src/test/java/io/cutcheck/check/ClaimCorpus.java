package io.cutcheck.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.check.NearMisses.Subject;
import io.cutcheck.generate.GeneratedQuery;
import io.cutcheck.generate.GeneratedRun;
import io.cutcheck.generate.Generator;
import io.cutcheck.generate.Recipe;
import io.cutcheck.generate.Shape;
import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Lists;
import io.cutcheck.testkit.PlantedBugs;
import io.cutcheck.testkit.QueryClass;
import io.cutcheck.testkit.QuietQueries;
import io.cutcheck.testkit.RandomHistoryQueries;
import io.cutcheck.testkit.RandomLedger;
import io.cutcheck.testkit.RandomQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * True and false claims for testing the checker, in rounds. Each round has tiny runs, long runs of
 * few processes, and faulty runs of 48 to 64 processes.
 */
final class ClaimCorpus {
  private static final int FIRST_ROUNDS = Integer.getInteger("rounds", 48);
  private static final Pattern RECEIVES = Pattern.compile("\"recv\":\\[[^]]*]");

  private final int seed;
  private final Path scratch;
  private final Random random;
  private final NearMisses misses;
  private int edgeQueriesUsed;

  private ClaimCorpus(int seed, Path scratch) {
    this.seed = seed;
    this.scratch = scratch;
    random = new Random(seed * 7919L);
    random.nextInt();
    edgeQueriesUsed = random.nextInt(EdgeQueries.ALL.size());
    misses = new NearMisses(random);
  }

  /** The first rounds, and three later ones in which a planted bug once escaped. */
  static List<Claim> committed(Path scratch) {
    return Lists.concat(
        ofRounds(
            IntStream.concat(IntStream.range(0, FIRST_ROUNDS), IntStream.of(5002, 5008, 5015)),
            scratch),
        WindowClaims.of(0));
  }

  static List<Claim> ofRounds(IntStream rounds, Path scratch) {
    return PlantedBugs.onTrialThreads(
            rounds.boxed().toList(), round -> new ClaimCorpus(round, scratch).claims())
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  private List<Claim> claims() {
    int wide = random.nextInt(48, 65);
    addRandom(RandomRuns.withHistory(seed), 12, true);
    addRandom(RandomRuns.withHistory(seed, 3, 16), 40, false);
    addRandom(RandomRuns.withHistory(seed, 5, 24), 40, false);
    addRandom(RandomRuns.withHistory(seed, random.nextInt(2, 5), 90), 24, false);
    addRandom(RandomRuns.withHistory(seed, wide, 200), 16, false);
    addLedger(random.nextInt(3, 8), 30, 3);
    addLedger(wide, 120, 5);
    addGenerated(Recipe.of(seed, wide, 600).shaped(seed % 2 == 0 ? Shape.SHARDED : Shape.PAYMENTS));
    misses.claims.addAll(GraphForgeries.of(seed, this::withLessOrder));
    return misses.claims;
  }

  private void addRandom(RandomRun run, int count, boolean fromLogs) {
    Subject subject = subject(run, fromLogs);
    Subject relative = subject(withLessOrder(run), fromLogs);
    var withHistory = new RandomHistoryQueries(random.nextLong());
    var plain = new RandomQueries(random.nextLong());
    List<String> templates = new ArrayList<>(ThresholdQueries.at(random.nextInt(6)));
    for (int i = 0; i < count; i++) {
      String query =
          switch (i % 10) {
            case 0, 1, 2 -> "possibly " + withHistory.invariant();
            case 3 -> withHistory.next();
            case 4 -> plain.next(any(List.of(QueryClass.values())));
            case 5 -> any(templates);
            default -> EdgeQueries.ALL.get(edgeQueriesUsed++ % EdgeQueries.ALL.size());
          };
      misses.add(query, withHistory.skew(), subject, relative);
    }
    for (int i = 0; i < count / 20; i++) {
      misses.add(any(QuietQueries.all()), withHistory.skew(), subject, relative);
    }
  }

  private void addLedger(int processes, int events, int tokens) {
    Subject sound = subject(RandomLedger.of(seed, processes, events, tokens, 0), false);
    Subject hasty = subject(RandomLedger.of(seed, processes, events, tokens, 3.0 / events), false);
    for (String breach : RandomLedger.BREACHES) {
      misses.add(
          "possibly " + breach, ClockSkew.parse(any(List.of("inf", "inf", "2"))), sound, hasty);
    }
  }

  /** Another seed of the same size has other faults. */
  private void addGenerated(Recipe recipe) {
    GeneratedRun run = Generator.generate(recipe);
    Subject subject = subject(logsOf(run), false);
    Recipe other =
        Recipe.of(~recipe.seed(), recipe.processes(), recipe.events()).shaped(recipe.shape());
    Subject relative = subject(logsOf(Generator.generate(other)), false);
    for (GeneratedQuery query : run.queries()) {
      if (random.nextInt(run.queries().size()) < 11) {
        ClockSkew skew =
            ClockSkew.parse(query.skew().isPresent() ? "" + query.skew().getAsInt() : "inf");
        misses.add(query.query(), skew, subject, relative);
      }
    }
  }

  private static RandomRun logsOf(GeneratedRun run) {
    Map<String, String> logs = new TreeMap<>();
    run.logs().forEach((file, bytes) -> logs.put(file, new String(bytes, UTF_8)));
    return new RandomRun(run.recipe().toString(), logs);
  }

  /** Some events lose their receives. Duplicates go too, since each needs its first delivery. */
  private RandomRun withLessOrder(RandomRun run) {
    Map<String, String> logs = new TreeMap<>();
    run.logs()
        .forEach(
            (file, log) ->
                logs.put(
                    file,
                    RECEIVES
                        .matcher(log.replaceAll(",\"recv_again\":\\[[^]]*]", ""))
                        .replaceAll(
                            it ->
                                random.nextInt(5) > 0
                                    ? "$0"
                                    : it.group().replace("recv", "meta"))));
    return new RandomRun(run.recipe() + " with less order, in round " + seed, logs);
  }

  private Subject subject(RandomRun run, boolean fromLogs) {
    try {
      return Subject.of(
          run,
          fromLogs
              ? Optional.of(run.writeTo(scratch.resolve(seed + "-" + random.nextLong())))
              : Optional.empty());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
