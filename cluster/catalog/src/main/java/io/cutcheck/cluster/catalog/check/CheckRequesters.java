package io.cutcheck.cluster.catalog.check;

import io.cutcheck.cluster.catalog.call.Setting;
import java.util.Comparator;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Who has asked for one check, and who has taken that back. An asker is a batch, or the run itself
 * for the calls that name none. Its job runs while any of them wants it.
 *
 * @param byAsker whether each wants it
 */
public record CheckRequesters(SortedMap<String, Setting<Boolean>> byAsker) {
  /** The asker of a call that names no batch. No batch has this name. */
  public static final String THE_RUN = "";

  public static final CheckRequesters NONE = new CheckRequesters(new TreeMap<>());

  public boolean has(String asker) {
    return byAsker.containsKey(asker);
  }

  public boolean wants(String asker) {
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
  public String firstAsker() {
    return byAsker.keySet().stream()
        .filter(this::wants)
        .min(Comparator.comparingLong(asker -> saidAt(asker, true)))
        .orElse(THE_RUN);
  }

  public boolean anyWants() {
    return byAsker.values().stream().anyMatch(Setting::value);
  }

  /** Whether nobody else wants it, and another has cancelled it since this one last asked. */
  public boolean holdsUpCancellation(String asker) {
    return wants(asker)
        && !without(asker).anyWants()
        && byAsker.keySet().stream().anyMatch(other -> saidAt(other, false) > askedAt(asker));
  }

  public CheckRequesters with(String asker, Setting<Boolean> wish) {
    var all = new TreeMap<>(byAsker);
    all.put(asker, wish);
    return new CheckRequesters(all);
  }

  /** A batch takes back only its own request. A call on the run names the job, so it ends all. */
  public CheckRequesters cancelledBy(String asker, long block) {
    var all = new TreeMap<>(byAsker);
    all.values().removeIf(wish -> wish.value() && THE_RUN.equals(asker));
    all.put(asker, new Setting<>(false, block));
    return new CheckRequesters(all);
  }

  public CheckRequesters without(String asker) {
    var all = new TreeMap<>(byAsker);
    all.remove(asker);
    return new CheckRequesters(all);
  }
}
