package io.cutcheck.cluster.catalog.lookup;

import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.KeptRuns;
import io.cutcheck.cluster.catalog.batch.MemberRow;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.run.NameCounts;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.catalog.run.TagIndex;
import io.cutcheck.cluster.catalog.run.Tags;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.Prefixes;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Which stored runs a listing means. The narrowest index that it allows is walked. So it is to
 * count pinned runs, or those that meet several conditions; other counts are kept in rows.
 *
 * @param batch or null. Within a batch, the tags are those that it was sent
 * @param pinned or null for either
 */
public record RunFilter(String batch, Prefixes prefixes, Map<String, String> tags, Boolean pinned) {
  long count(Rows rows) {
    long pending =
        RunTable.PENDING
            .scan(rows)
            .filter(it -> matches(rows, RunTable.RUNS.get(rows, it.text(0)).orElseThrow()))
            .count();
    return countWithPending(rows) - pending;
  }

  private boolean matches(Rows rows, RunRow run) {
    return prefixes.cover(run.name())
        && (pinned == null || pinned == run.isPinned())
        && (batch == null || run.batches().contains(batch))
        && tagsOf(rows, run).values().entrySet().containsAll(tags.entrySet());
  }

  private long countWithPending(Rows rows) {
    boolean anyName = prefixes.equals(Prefixes.ANY);
    if (batch == null && Boolean.FALSE.equals(pinned)) {
      return new RunFilter(null, prefixes, tags, null).countWithPending(rows)
          - new RunFilter(null, prefixes, tags, true).countWithPending(rows);
    }
    if (pinned != null || tags.size() + (anyName ? 0 : 1) + (batch == null ? 0 : 1) > 1) {
      return namesWithPending(rows, "").count();
    }
    if (batch != null) {
      return BatchTable.BATCHES
          .get(rows, batch)
          .map(row -> row.readable().counts().listed())
          .orElse(0);
    }
    if (!tags.isEmpty()) {
      return TagIndex.count(rows, tags.entrySet().iterator().next());
    }
    return anyName
        ? RunTable.count(rows)
        : prefixes.all().stream().mapToLong(prefix -> NameCounts.withPrefix(rows, prefix)).sum();
  }

  /** In order, from the first that sorts after the given text. */
  Stream<String> names(Rows rows, String after) {
    boolean anyPending = RunTable.PENDING.hasAny(rows);
    return namesWithPending(rows, after)
        .filter(run -> !anyPending || !RunTable.PENDING.has(rows, run));
  }

  private Stream<String> namesWithPending(Rows rows, String after) {
    return prefixes.all().stream()
        .flatMap(prefix -> candidates(rows, prefix, after))
        .filter(run -> pinned == null || RunTable.PINNED.has(rows, run) == pinned);
  }

  Tags tagsOf(Rows rows, RunRow run) {
    return batch == null
        ? run.tags()
        : batchId(rows)
            .flatMap(id -> MemberTable.MEMBERS.get(rows, id, run.name()))
            .or(() -> KeptRuns.KEPT.get(rows, batch, run.name()))
            .orElseThrow()
            .tags();
  }

  private Stream<String> candidates(Rows rows, String prefix, String after) {
    if (batch != null) {
      return batchId(rows).stream().flatMap(id -> members(rows, id, prefix, after));
    }
    List<Key> indexes = indexes(rows);
    Key all = indexes.isEmpty() ? RunTable.RUNS.key() : indexes.getFirst();
    return rows.stream(from(all, prefix, after), all.with(prefix + NameRule.BEYOND))
        .map(row -> (String) row.key().parts().getLast())
        .filter(run -> indexes.stream().skip(1).allMatch(it -> rows.get(it.with(run)) != null));
  }

  /** Those in which a run must be, the narrowest first. Pins are taken to be few. */
  private List<Key> indexes(Rows rows) {
    return Stream.concat(
            Stream.of(RunTable.PINNED.key()).filter(_ -> Boolean.TRUE.equals(pinned)),
            tags.entrySet().stream()
                .sorted(Comparator.comparingLong(tag -> TagIndex.count(rows, tag)))
                .map(TagIndex::rowsOf))
        .toList();
  }

  private Stream<String> members(Rows rows, long id, String prefix, String after) {
    Stream<String> members = stored(rows, MemberTable.MEMBERS, id, prefix, after);
    return KeptRuns.KEPT.hasAny(rows, batch)
        ? Stream.concat(members, stored(rows, KeptRuns.KEPT, batch, prefix, after)).sorted()
        : members;
  }

  private Stream<String> stored(
      Rows rows, Table<MemberRow> table, Object owner, String prefix, String after) {
    Key all = table.key(owner);
    return table
        .between(rows, from(all, prefix, after), all.with(prefix + NameRule.BEYOND))
        .map(Table.Entry::value)
        .filter(member -> !member.expired())
        .filter(member -> member.tags().values().entrySet().containsAll(tags.entrySet()))
        .map(MemberRow::run);
  }

  private Key from(Key all, String prefix, String after) {
    return Collections.max(List.of(all.with(prefix), all.with(after).end()));
  }

  private Optional<Long> batchId(Rows rows) {
    return BatchTable.BATCHES.get(rows, batch).map(row -> row.readable().id());
  }
}
