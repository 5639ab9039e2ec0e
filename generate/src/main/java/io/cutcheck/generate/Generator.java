package io.cutcheck.generate;

import io.cutcheck.generate.log.LogWriter;
import io.cutcheck.generate.payments.PaymentCluster;
import io.cutcheck.generate.services.Services;
import io.cutcheck.generate.sharded.ShardedCluster;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.SplittableRandom;

/** Makes runs whose verdicts are known from how they were built. */
public final class Generator {
  private Generator() {}

  /**
   * Makes the run, in memory.
   *
   * @throws IllegalArgumentException if a hot region of the size asked for does not fit the run
   */
  public static GeneratedRun generate(Recipe recipe) {
    LogWriter logs = new LogWriter(recipe.processes(), recipe.compress());
    SplittableRandom random = new SplittableRandom(recipe.seed());
    List<GeneratedQuery> queries;
    OptionalLong cuts = OptionalLong.empty();
    if (recipe.shape() == Shape.HOT) {
      HotRegionRun region = new HotRegionRun(logs, recipe, random);
      queries = region.write();
      cuts = OptionalLong.of(region.cuts());
    } else if (recipe.shape().isService()) {
      queries =
          Services.simulate(
              logs, recipe.shape(), recipe.events(), recipe.keys(), recipe.needle(), random);
    } else if (recipe.shape() == Shape.SHARDED) {
      queries = ShardedCluster.simulate(logs, recipe.events(), random);
    } else {
      queries = PaymentCluster.simulate(logs, recipe.shape(), recipe.events(), random);
    }
    recipe.damage().ifPresent(damage -> damage.applyTo(logs));
    SortedMap<String, byte[]> files = logs.seal();
    if (recipe.damage().orElse(null) == Damage.EMPTY_RUN) {
      files.clear();
    }
    return new GeneratedRun(recipe, files, queries, cuts);
  }
}
