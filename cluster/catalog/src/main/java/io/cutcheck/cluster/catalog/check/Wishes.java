package io.cutcheck.cluster.catalog.check;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.KeptRuns;
import io.cutcheck.cluster.catalog.batch.MemberRow;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.batch.ResultTable;
import io.cutcheck.cluster.catalog.call.Setting;
import io.cutcheck.cluster.catalog.run.RunRow;
import java.util.Comparator;
import java.util.List;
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

  /**
   * The check's own. Versions before 3.1 stored none, so there the run counts as an asker beside
   * the batches, unless a batch's upload was the job's only request.
   */
  public static Wishes of(Rows rows, RunRow run, CheckRow check) {
    if (check.wishes() != null) {
      return check.wishes();
    }
    Setting<Boolean> last = check.cancellation();
    var wish = new Setting<>(!last.value(), last.at());
    List<String> batches =
        run.batches().stream()
            .filter(batch -> wish.value() && follows(rows, batch, check.id()))
            .toList();
    List<String> onlyAsker =
        batches.stream()
            .filter(batch -> lastUpload(rows, batch, run.name()) == last.at())
            .filter(_ -> wasFirstRequest(run, check, last.at()))
            .toList();
    var all = new TreeMap<String, Setting<Boolean>>();
    (onlyAsker.isEmpty() ? batches : onlyAsker).forEach(batch -> all.put(batch, wish));
    if (onlyAsker.isEmpty()) {
      all.put(THE_RUN, wish);
    }
    return new Wishes(all);
  }

  /** Whether that block made the job, or the run. A pin is as old as its run until it is set. */
  private static boolean wasFirstRequest(RunRow run, CheckRow check, long block) {
    boolean isImported = block == 0;
    return !isImported
        && (check.hasJob() && check.claim().since() == block || run.pin().at() == block);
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

  /** Of those that want it now, or else the run. */
  String firstAsker() {
    return byAsker.keySet().stream()
        .filter(this::wants)
        .min(Comparator.comparingLong(asker -> saidAt(asker, true)))
        .orElse(THE_RUN);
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
