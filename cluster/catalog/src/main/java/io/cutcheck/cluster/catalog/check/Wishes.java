package io.cutcheck.cluster.catalog.check;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.KeptRuns;
import io.cutcheck.cluster.catalog.batch.MemberRow;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.batch.ResultTable;
import io.cutcheck.cluster.catalog.call.Setting;
import io.cutcheck.cluster.catalog.run.RunRow;
import java.util.Collection;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Who has asked for one check, and who has taken that back. An asker is a batch, or the run itself
 * for the calls that name none. Its job runs while any of them wants it.
 *
 * @param byAsker whether each wants it
 */
public record Wishes(SortedMap<String, Setting<Boolean>> byAsker) {
  /** The asker of a call that names no batch. No batch has this name. */
  public static final String THE_RUN = "";

  static final Wishes NONE = new Wishes(new TreeMap<>());

  /** The check's own or, since 3.0 stored none, those that the rows around it tell of. */
  public static Wishes of(Rows rows, RunRow run, CheckRow check) {
    if (check.wishes() != null) {
      return check.wishes();
    }
    Setting<Boolean> last = check.cancellation();
    var wish = new Setting<>(!last.value(), last.at());
    // The batches that have asked, each with the block of the run's last upload to it.
    var uploads = new TreeMap<String, Long>();
    run.batches().stream()
        .filter(batch -> wish.value() && follows(rows, batch, check.id()))
        .forEach(batch -> uploads.put(batch, lastUpload(rows, batch, run.name())));
    if (check.hasJob() && check.claim().since() == last.at() && uploads.containsValue(last.at())) {
      // That upload has made the job, so the others had cancelled.
      uploads.values().removeIf(block -> block != last.at());
    }
    var all = new TreeMap<String, Setting<Boolean>>();
    uploads.keySet().forEach(batch -> all.put(batch, wish));
    if (all.isEmpty() || hasUnexplainedRequest(run, check, uploads.values())) {
      all.put(THE_RUN, wish);
    }
    return new Wishes(all);
  }

  /**
   * Whether the job came with the run, and its first or its last request was none of these uploads.
   * The pin is as old as the run until somebody sets it.
   */
  private static boolean hasUnexplainedRequest(
      RunRow run, CheckRow check, Collection<Long> uploads) {
    return check.hasJob()
        && check.claim().origin() == JobOrigin.UPLOAD
        && (Collections.min(uploads) > run.pin().at()
            || !uploads.contains(check.cancellation().at()));
  }

  private static long lastUpload(Rows rows, String batch, String run) {
    return KeptRuns.KEPT
        .get(rows, batch, run)
        .or(
            () ->
                BatchTable.BATCHES
                    .get(rows, batch)
                    .flatMap(it -> MemberTable.MEMBERS.get(rows, it.id(), run)))
        .map(MemberRow::setAt)
        .orElse(0L);
  }

  /** Whether the batch has asked for the check, or may have before it was deleted. */
  public static boolean follows(Rows rows, String batch, CheckId check) {
    return KeptRuns.KEPT.has(rows, batch, check.run()) || ResultTable.hasAsked(rows, batch, check);
  }

  boolean has(String asker) {
    return byAsker.containsKey(asker);
  }

  boolean wants(String asker) {
    return has(asker) && byAsker.get(asker).value();
  }

  /** The block of the last request that its cancellation would undo, or zero. */
  public long askedAt(String asker) {
    return THE_RUN.equals(asker)
        ? byAsker.keySet().stream().mapToLong(any -> saidAt(any, true)).max().orElse(0)
        : saidAt(asker, true);
  }

  /** The block of the last cancellation that its request would undo, or zero. */
  public long cancelledAt(String asker) {
    return Math.max(saidAt(asker, false), saidAt(THE_RUN, false));
  }

  private long saidAt(String asker, boolean wanted) {
    Setting<Boolean> wish = byAsker.get(asker);
    return wish != null && wish.value() == wanted ? wish.at() : 0;
  }

  boolean anyWants() {
    return byAsker.values().stream().anyMatch(Setting::value);
  }

  /** Whether nobody else wants it, and another has cancelled it since this one last asked. */
  boolean holdsUpCancellation(String asker) {
    return wants(asker)
        && !without(asker).anyWants()
        && byAsker.keySet().stream().anyMatch(other -> saidAt(other, false) > askedAt(asker));
  }

  Wishes with(String asker, Setting<Boolean> wish) {
    var all = new TreeMap<>(byAsker);
    all.put(asker, wish);
    return new Wishes(all);
  }

  /** A batch takes back only its own request. A call on the run names the job, so it ends all. */
  Wishes cancelledBy(String asker, long block) {
    var all = new TreeMap<>(byAsker);
    all.values().removeIf(wish -> wish.value() && THE_RUN.equals(asker));
    all.put(asker, new Setting<>(false, block));
    return new Wishes(all);
  }

  Wishes without(String asker) {
    var all = new TreeMap<>(byAsker);
    all.remove(asker);
    return new Wishes(all);
  }
}
