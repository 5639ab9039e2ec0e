package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.archive.BlockHome;
import io.cutcheck.cluster.archive.BlockId;
import io.cutcheck.cluster.archive.LogBlock;
import io.cutcheck.cluster.archive.LongestChain;
import io.cutcheck.cluster.archive.Sighting;
import io.cutcheck.cluster.archive.Snapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** What is left of a catalog, and every reason to fear that it lacks an acknowledged call. */
final class RebuildSource {
  private static final long JUMP = 1L << 30;

  private final LogContext context;
  private final LogBlock head;
  private final LongestChain chain;
  private final Map<String, LogCall.Sightings> sightings;
  private final List<String> doubts;

  /** Surveys the archive and the nodes. The head may be null. */
  RebuildSource(LogContext context, LogBlock head) throws IOException, InterruptedException {
    this.context = context;
    this.head = head;
    OptionalLong cluster =
        head == null ? OptionalLong.empty() : OptionalLong.of(head.id().cluster());
    chain = context.archive().survey(cluster);
    sightings = context.sightings();
    doubts = new ArrayList<>(chain.doubts());
  }

  LongestChain chain() {
    return chain;
  }

  /** Whole only after {@link #replay}. */
  List<String> doubts() {
    return doubts;
  }

  /** Empty if no archive is left. */
  Optional<BlockId> end() {
    return chain.last().map(LogBlock::id).or(() -> chain.snapshot().map(Snapshot::at));
  }

  /** Whether this keeper's own rows know more of that cluster than the archive does. */
  boolean isBehindOwnRows() {
    return context.replica().last() instanceof BlockId own
        && end()
            .map(end -> end.cluster() == own.cluster() && end.position() < own.position())
            .orElse(true);
  }

  /** Fills empty rows. */
  void replay(DraftRows rows) throws IOException, InterruptedException {
    end().ifPresent(end -> rows.moveTo(BlockId.origin(end.cluster())));
    if (chain.snapshot().orElse(null) instanceof Snapshot snapshot) {
      rows.moveTo(snapshot.at());
      context.archive().read(snapshot, rows::load);
    }
    if (!(chain.last().orElse(null) instanceof LogBlock last)) {
      doubts.add(end().isPresent() ? "only a snapshot is left" : "no archive is left");
      return;
    }
    if (!rows.at().equals(last.id())) {
      context.archive().replay(rows.at(), last, rows::apply);
      rows.apply(last);
    }
    if (head != null && head.previous().equals(last.id())) {
      rows.apply(head); // A paused leader may yet confirm it.
    }
    rows.moveTo(rows.at());
    rows.view(
        view -> {
          doubt(view, last.home());
          return null;
        });
  }

  private void doubt(CatalogView view, BlockHome home) {
    if (head != null && head.position() > view.at().position()) {
      doubts.add("ZooKeeper has " + head + ", but the archive ends with " + view.at());
    }
    WentBack.among(sightings, view).ifPresent(evidence -> doubts.add(evidence.getMessage()));
    List<String> silent = chain.silentAmong(MemberDuty.listed(view.rows()));
    if (home instanceof BlockHome.Holders && silent.size() > 1) {
      doubts.add(silent + " were members and do not answer, and any two may have a later block");
    }
    if (home instanceof BlockHome.Holders) {
      doubtCopies(view.at().cluster(), home.holders());
    }
  }

  /**
   * A restored archive looks whole, though it ends when it was copied. It shows only by lying on a
   * node that has heard nothing of its cluster, so such a holder counts as silent.
   */
  private void doubtCopies(long cluster, List<String> holders) {
    Predicate<String> remembers =
        node ->
            sightings.get(node) instanceof LogCall.Sightings shown
                && shown.all().stream().anyMatch(heard -> heard.cluster() == cluster);
    List<String> unsure = chain.answeredOnlyBy(remembers).silentAmong(holders);
    if ((unsure.size() > 1 || unsure.size() == holders.size())
        && !unsure.equals(chain.silentAmong(holders))) {
      doubts.add(
          "of the holders %s, %s are away or blank, or their archives are restored copies"
              .formatted(holders, unsure));
    }
  }

  /** So far beyond all that anybody knows of, that no position or id is used again. */
  BlockId farBeyond(BlockId at) {
    long heard =
        sightings.values().stream()
            .flatMap(shown -> shown.all().stream())
            .mapToLong(Sighting::position)
            .reduce(at.position(), Math::max);
    return at.jumpTo(
        Math.max(Math.max(heard, chain.highest()), head == null ? 0 : head.position()) + JUMP);
  }
}
