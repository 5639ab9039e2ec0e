package io.cutcheck.cluster.catalog;

import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.KeptRuns;
import io.cutcheck.cluster.catalog.batch.MemberRow;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.batch.Rejection;
import io.cutcheck.cluster.catalog.batch.Rejections;
import io.cutcheck.cluster.catalog.batch.ResultTable;
import io.cutcheck.cluster.catalog.order.OrderRow;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What the contract and the manual say of calls that come one at a time, in maps. */
final class PlainCatalog {
  private static final class Run {
    String logs;
    boolean pinned;
    boolean reprieved;
    long minute;
    final SortedMap<String, String> checks = new TreeMap<>();

    /** Pairs of a version and who wants it: a batch, or "" for the run. */
    final Set<List<String>> wishes = new HashSet<>();

    /** For such a pair that has cancelled, the wishes that have kept the job going since. */
    final Map<List<String>, Set<List<String>>> heldUpBy = new HashMap<>();
  }

  private static final class Member {
    String logs;
    Run run;
    Run expired;
    boolean kept;
    final SortedMap<String, String> tags = new TreeMap<>();
    final SortedMap<String, String> asked = new TreeMap<>();
  }

  private static final class Batch {
    String name;
    String version;
    boolean deleted;
    long minute;
    final SortedMap<String, Member> members = new TreeMap<>();
    final Set<String> rejections = new TreeSet<>();
    final Set<String> unanswered = new TreeSet<>();
    final Map<String, Map<String, String>> replaced = new TreeMap<>();
  }

  private final SortedMap<String, Run> runs = new TreeMap<>();
  private final SortedMap<String, Batch> batches = new TreeMap<>();
  private final Map<String, Run> lastOfName = new TreeMap<>();
  private int edits = 1;
  private long minute;

  void edit() {
    edits++;
  }

  /** False if other logs have the name. */
  boolean upload(
      String name, String logs, String batchName, boolean checked, Map<String, String> tags) {
    Run run = runs.computeIfAbsent(name, _ -> new Run());
    if (run.logs != null && !run.logs.equals(logs)) {
      return false;
    }
    lastOfName.put(name, run);
    run.logs = logs;
    run.minute = minute;
    run.reprieved = false;
    if (batchName == null) {
      if (checked) {
        ask(run, "s@v" + edits, "");
      }
      return true;
    }
    Batch batch = open(batchName);
    batch.members.computeIfPresent(name, (_, old) -> old.kept ? null : old);
    batch.rejections.removeAll(List.of(name, name + "+again"));
    if (batch.members.get(name) instanceof Member old && !old.logs.equals(logs)) {
      old.tags.clear();
      if (isUnasked(batch, old)) {
        if (batch.rejections.add(name + "+expired")) {
          batch.replaced.remove(name);
        }
      } else if (needsAttention(old) && batch.rejections.add(name + "+expired")) {
        batch.replaced.put(name, Map.copyOf(old.asked));
      }
    }
    Member member = batch.members.computeIfAbsent(name, _ -> new Member());
    if (member.run == null) {
      List.copyOf(member.asked.keySet())
          .forEach(
              version -> {
                member.run = run;
                ask(run, version, batchName);
              });
    }
    member.logs = logs;
    member.run = run;
    member.tags.putAll(tags);
    reviewReplacements(name);
    if (checked) {
      ask(batch, member);
    }
    return true;
  }

  private static boolean needsAttention(Member member) {
    return member.asked.values().stream().anyMatch(letters -> !letters.matches("n*"));
  }

  private static boolean isUnasked(Batch batch, Member member) {
    return !member.asked.keySet().containsAll(batch.unanswered)
        || batch.members.values().stream()
            .anyMatch(other -> !member.asked.keySet().containsAll(other.asked.keySet()));
  }

  void reject(String name, String batchName) {
    Batch batch = open(batchName);
    boolean again =
        batch.members.get(name) instanceof Member it && !it.kept
            || batch.rejections.contains(name + "+again");
    batch.rejections.add(again ? name + "+again" : name);
  }

  private Batch open(String name) {
    Batch batch = batches.computeIfAbsent(name, _ -> new Batch());
    batch.name = name;
    batch.minute = minute;
    batch.deleted = false;
    return batch;
  }

  private void ask(Batch batch, Member member) {
    String version = batch.version == null ? "s@v" + edits : batch.version;
    batch.version = batch.deleted ? null : version;
    if (member != null && member.run != null) {
      if (!member.kept) {
        member.asked.put(version, "");
      }
      ask(member.run, version, batch.name);
    }
  }

  void ask(String name) {
    if (runs.get(name) instanceof Run run) {
      ask(run, "s@v" + edits, "");
    }
  }

  void cancel(String name) {
    if (runs.get(name) instanceof Run run) {
      run.wishes.clear();
      cancel(run, run.checks.keySet(), "");
    }
  }

  private void ask(Run run, String version, String asker) {
    run.wishes.add(List.of(version, asker));
    run.heldUpBy.remove(List.of(version, asker));
    run.heldUpBy.values().forEach(wishes -> wishes.remove(List.of(version, asker)));
    set(run, version, run.checks.getOrDefault(version, "rr").replace('c', 'r'));
  }

  private void set(Run run, String version, String letters) {
    run.checks.put(version, letters);
    membersOf(run).forEach(member -> member.asked.replace(version, letters));
  }

  private Stream<Member> membersOf(Run run) {
    return batches.values().stream()
        .flatMap(batch -> batch.members.values().stream())
        .filter(member -> member.run == run);
  }

  void publish(String name, String version, String news) {
    var letters = new StringBuilder(runs.get(name).checks.get(version));
    for (int at = 0; at < news.length(); at++) {
      letters.setCharAt(at, news.charAt(at) == 'r' ? letters.charAt(at) : news.charAt(at));
    }
    set(runs.get(name), version, letters.toString());
    reviewReplacements(name);
  }

  /** Other logs that end as the expired ones did hide nothing. */
  private void reviewReplacements(String name) {
    for (Batch batch : batches.values()) {
      if (batch.members.get(name) instanceof Member member
          && member.asked.equals(batch.replaced.get(name))
          && member.asked.values().stream().allMatch(letters -> letters.matches("[nh]*"))) {
        batch.rejections.remove(name + "+expired");
      }
    }
  }

  void pin(String name, boolean pinned) {
    if (runs.get(name) instanceof Run run) {
      run.pinned = pinned;
    }
  }

  void delete(String name) {
    runs.remove(name);
    if (lastOfName.remove(name) instanceof Run run) {
      List<Batch> having =
          batches.values().stream()
              .filter(
                  batch ->
                      batch.members.get(name) instanceof Member it
                          && (it.run == run || it.expired == run))
              .toList();
      for (Batch batch : having) {
        Member member = batch.members.get(name);
        if (having.size() > 1
            && !member.kept
            && (needsAttention(member) || isUnasked(batch, member))) {
          batch.rejections.add(name);
        }
        batch.members.remove(name);
      }
    }
  }

  void order(OrderRow.Kind kind, String name, Predicate<String> isOwn) {
    Batch batch = batches.get(name);
    if (batch == null) {
      return;
    }
    if (kind == OrderRow.Kind.CHECK) {
      ask(batch, null);
      boolean allExpired =
          batch.members.values().stream().anyMatch(it -> it.run == null)
              && batch.members.values().stream().allMatch(it -> it.run == null || it.kept);
      if (!batch.deleted
          && (allExpired
              || batch.members.entrySet().stream()
                  .anyMatch(it -> it.getValue().run != null && !isOwn.test(it.getKey())))) {
        batch.unanswered.add(batch.version);
      }
    }
    for (var entry : new TreeMap<>(batch.members).entrySet()) {
      Member member = entry.getValue();
      if (kind == OrderRow.Kind.DELETE && member.run != null) {
        forget(member.run, name);
      }
      if (!isOwn.test(entry.getKey())) {
        batch.members.remove(entry.getKey(), kind == OrderRow.Kind.DELETE ? member : null);
      } else if (kind == OrderRow.Kind.CHECK) {
        ask(batch, member);
      } else if (kind == OrderRow.Kind.CANCEL) {
        cancel(member.run, (member.kept ? member.run.checks : member.asked).keySet(), name);
      } else if (member.run == null || membersOf(member.run).count() > 1) {
        batch.members.remove(entry.getKey());
      } else if (!member.run.pinned) {
        delete(entry.getKey());
      } else {
        member.kept = true;
        member.asked.clear();
      }
    }
    if (kind == OrderRow.Kind.DELETE) {
      batch.deleted = true;
      batch.version = null;
      batch.rejections.clear();
      batch.unanswered.clear();
      batches.remove(name, batch.members.isEmpty() ? batch : null);
    }
  }

  private void forget(Run run, String batch) {
    run.wishes.removeIf(wish -> wish.getLast().equals(batch));
    run.heldUpBy.keySet().removeIf(wish -> wish.getLast().equals(batch));
    Map.copyOf(run.heldUpBy)
        .forEach(
            (cancelled, wishes) -> {
              if (wishes.remove(List.of(cancelled.getFirst(), batch))
                  && run.wishes.stream()
                      .noneMatch(wish -> wish.getFirst().equals(cancelled.getFirst()))) {
                cancel(run, Set.of(cancelled.getFirst()), cancelled.getLast());
              }
            });
  }

  private void cancel(Run run, Set<String> versions, String asker) {
    for (String version : run == null ? List.<String>of() : List.copyOf(versions)) {
      run.wishes.remove(List.of(version, asker));
      run.heldUpBy.put(List.of(version, asker), new HashSet<>(run.wishes));
      if (run.checks.containsKey(version)
          && run.wishes.stream().noneMatch(wish -> wish.getFirst().equals(version))) {
        set(run, version, run.checks.get(version).replace('r', 'c'));
      }
    }
  }

  void pass(int minutes) {
    minute += minutes;
    long cutoff = minute - Client.RETENTION.toMinutes();
    for (var entry : new TreeMap<>(runs).entrySet()) {
      Run run = entry.getValue();
      if (run.pinned || run.minute >= cutoff) {
        continue;
      }
      if (!run.reprieved && run.checks.values().stream().anyMatch(it -> it.contains("r"))) {
        run.reprieved = true;
        run.minute = minute;
      } else {
        cancel(entry.getKey());
        batches
            .values()
            .forEach(batch -> batch.members.values().removeIf(it -> it.kept && it.run == run));
        membersOf(run).forEach(member -> member.expired = run);
        membersOf(run).forEach(member -> member.run = null);
        runs.remove(entry.getKey());
      }
    }
    batches
        .values()
        .removeIf(
            it -> it.minute < cutoff && it.members.values().stream().allMatch(m -> m.run == null));
  }

  List<String> describe() {
    var lines = new ArrayList<String>();
    runs.forEach(
        (name, run) -> lines.add(line(name, Client.blob(run.logs).hash(), run.pinned, run.checks)));
    batches.forEach(
        (name, batch) -> {
          lines.add(line(name, batch.version, batch.rejections));
          batch.members.forEach(
              (run, it) -> lines.add(line(name, run, it.run == null, it.kept, it.tags, it.asked)));
        });
    return lines;
  }

  /** The same, of a real catalog. */
  static List<String> describe(Rows rows) {
    var lines = new ArrayList<String>();
    for (RunRow run : RunTable.RUNS.values(rows).toList()) {
      var checks = new TreeMap<String, String>();
      CheckTable.of(rows, run.id()).forEach(it -> checks.put(it.id().name(), it.statuses()));
      lines.add(line(run.name(), run.facts().tar().hash(), run.isPinned(), checks));
    }
    for (BatchRow batch : BatchTable.BATCHES.values(rows).toList()) {
      lines.add(
          line(
              batch.name(),
              BatchTable.suiteToRead(rows, batch, "s").orElse(null),
              Rejections.REJECTIONS.values(rows, batch.id()).map(Rejection::name).toList()));
      for (MemberRow member : KeptRuns.withMembers(rows, batch, null, Integer.MAX_VALUE)) {
        var asked = new TreeMap<String, String>();
        for (String version : ResultTable.versions(rows, batch.id())) {
          ResultTable.RESULTS
              .get(rows, batch.id(), version, member.run())
              .ifPresent(result -> asked.put(version, result.results().statuses()));
        }
        lines.add(
            line(
                batch.name(),
                member.run(),
                member.expired(),
                !MemberTable.MEMBERS.has(rows, batch.id(), member.run()),
                member.tags().values(),
                asked));
      }
    }
    return lines;
  }

  private static String line(Object... parts) {
    return Arrays.toString(parts);
  }
}
