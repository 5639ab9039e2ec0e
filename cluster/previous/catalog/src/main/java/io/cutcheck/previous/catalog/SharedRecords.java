package io.cutcheck.previous.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.previous.catalog.IssueTable.StoredIssue;
import io.cutcheck.cluster.common.Sha256;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * A copy of the catalog's records that belong to no run.
 *
 * @param suites their texts, by name
 * @param rejected the refused uploads, by batch
 * @param bindings as the {@link SuiteBindingTable} exports them; older copies have none
 * @param issues as the {@link IssueTable} exports them; the same
 * @param started when each batch began, which is the order of the nights; the same
 */
public record SharedRecords(
    SortedMap<String, String> suites,
    SortedMap<String, List<BatchTable.Rejected>> rejected,
    SortedMap<String, String> bindings,
    SortedMap<String, StoredIssue> issues,
    SortedMap<String, String> started) {
  /** Where they are in the catalog. */
  public static final List<String> PATHS =
      List.of(
          CatalogPaths.SUITES,
          CatalogPaths.rejected("*"),
          CatalogPaths.BINDINGS,
          CatalogPaths.ISSUES);

  public SharedRecords {
    bindings = bindings == null ? new TreeMap<>() : bindings;
    issues = issues == null ? new TreeMap<>() : issues;
    started = started == null ? new TreeMap<>() : started;
  }

  public static SharedRecords ofBindings(SortedMap<String, String> bindings) {
    return new SharedRecords(new TreeMap<>(), new TreeMap<>(), bindings, null, null);
  }

  static SharedRecords ofRejection(
      String batch, BatchTable.Rejected upload, SortedMap<String, String> started) {
    return new SharedRecords(
        new TreeMap<>(), new TreeMap<>(Map.of(batch, List.of(upload))), null, null, started);
  }

  static SharedRecords ofSuite(String name, String text) {
    return new SharedRecords(new TreeMap<>(Map.of(name, text)), new TreeMap<>(), null, null, null);
  }

  /** Nothing but one entry of the issues. */
  static SharedRecords ofIssue(String key, StoredIssue entry) {
    return new SharedRecords(
        new TreeMap<>(), new TreeMap<>(), null, new TreeMap<>(Map.of(key, entry)), null);
  }

  /** Stands in a note for a batch's start, or for a binding. */
  static long idOf(String key, String value) {
    return HexFormat.fromHexDigitsToLong(
        Sha256.of((key + " " + value).getBytes(UTF_8)).hash(), 0, 12);
  }

  /**
   * Without the batch's start and bindings, if those are of one that was deleted. They must not
   * date a later batch of its name, or choose its questions. Bindings without a start may be of
   * either, and a later one's come back by their {@linkplain SuiteBindingTable receipts}.
   */
  public SharedRecords withoutCleared(String batch, Set<Long> cleared) {
    if (cleared.isEmpty()
        || started.containsKey(batch) && !cleared.contains(idOf(batch, started.get(batch)))) {
      return this;
    }
    var starts = new TreeMap<>(started);
    var bound = new TreeMap<>(bindings);
    starts.remove(batch);
    bound
        .entrySet()
        .removeIf(binding -> cleared.contains(idOf(binding.getKey(), binding.getValue())));
    return new SharedRecords(suites, rejected, bound, issues, starts);
  }

  /** Whether it has a suite or an issue, which are never removed. */
  public boolean hasLastingRecords() {
    return !suites.isEmpty() || !issues.isEmpty();
  }

  /** These records, with the suites and the later states of issues that another copy has. */
  public SharedRecords withLastingOf(SharedRecords other) {
    var texts = new TreeMap<>(other.suites);
    texts.putAll(suites);
    var all = new TreeMap<>(issues);
    other.issues.forEach((key, issue) -> all.merge(key, issue, StoredIssue::orLater));
    return new SharedRecords(texts, rejected, bindings, all, started);
  }

  /** These records, with one suite, issue, binding or rejection that has just been written. */
  public SharedRecords with(SharedRecords change) {
    SharedRecords lasting = change.withLastingOf(this);
    var bound = new TreeMap<>(bindings);
    bound.putAll(change.bindings);
    var uploads = new TreeMap<>(rejected);
    uploads.putAll(change.rejected);
    var starts = new TreeMap<>(change.started);
    starts.putAll(started);
    return new SharedRecords(lasting.suites, uploads, bound, lasting.issues, starts)
        .withBatchesOf(this, change.rejected.keySet(), _ -> true);
  }

  /** The batches of which it has a record that the other copy lacks. */
  public Set<String> batchesBeyond(SharedRecords other) {
    var names = new TreeSet<String>();
    rejected.forEach(
        (batch, uploads) -> {
          if (!uploads.equals(other.rejected.get(batch))) {
            names.add(batch);
          }
        });
    bindings.keySet().stream()
        .filter(key -> !other.bindings.containsKey(key))
        .forEach(key -> names.add(SuiteBindingTable.batchOf(key)));
    started.keySet().stream()
        .filter(batch -> !other.started.containsKey(batch))
        .forEach(names::add);
    return names;
  }

  /** Those of which it has any record. */
  public Set<String> batches() {
    var names = new TreeSet<>(rejected.keySet());
    bindings.keySet().forEach(key -> names.add(SuiteBindingTable.batchOf(key)));
    return names;
  }

  /**
   * These records, with what only another copy has of those batches. A start vouches for the
   * bindings beside it, so it goes if one joins them that may be of another batch of that name.
   */
  public SharedRecords withBatchesOf(
      SharedRecords other, Set<String> batches, Predicate<BatchTable.Rejected> wanted) {
    var all =
        new SharedRecords(
            suites,
            new TreeMap<>(rejected),
            new TreeMap<>(bindings),
            issues,
            new TreeMap<>(started));
    for (String batch : batches) {
      var byRun = new TreeMap<String, BatchTable.Rejected>();
      other.rejected.getOrDefault(batch, List.of()).stream()
          .filter(wanted)
          .forEach(upload -> byRun.put(upload.run(), upload));
      rejected.getOrDefault(batch, List.of()).forEach(upload -> byRun.put(upload.run(), upload));
      all.rejected.put(batch, List.copyOf(byRun.values()));
      if (other.started.containsKey(batch)) {
        all.started.putIfAbsent(batch, other.started.get(batch));
      }
    }
    other.bindings.forEach(
        (key, version) -> {
          String batch = SuiteBindingTable.batchOf(key);
          if (batches.contains(batch)
              && all.bindings.putIfAbsent(key, version) == null
              && !Objects.equals(all.started.get(batch), other.started.get(batch))) {
            all.started.remove(batch);
          }
        });
    return all;
  }
}
