package io.cutcheck.previous.catalog;

import java.util.List;
import java.util.Map;

/**
 * The deletion of a run that nobody has named: it went with its batch, or has expired. That was
 * decided by a record which a restore may have set back, and not every replica can be asked. So it
 * spares a copy that knows of something which would have kept the run.
 *
 * @param seen that record, without what has no say in this
 */
public record IndirectDeletion(RunRecord seen, boolean expired) {
  static IndirectDeletion of(RunRecord run, boolean expired) {
    RunAnnotations said = run.annotations();
    Acknowledgements acks = run.acks();
    RunRecord seen =
        run.withReplicas(List.of())
            .with(new RunAnnotations(Map.of(), false, said.pinChanges(), said.leftBatches()))
            .with(
                acks == null
                    ? null
                    : new Acknowledgements(
                        acks.origin(), acks.tokens(), null, acks.batches(), acks.times()));
    return new IndirectDeletion(seen, expired);
  }

  /** Whether that is a copy of this run, under the nonce that it had then or earlier. */
  boolean isOf(RunRecord copy) {
    return seen.identities().contains(copy.nonce());
  }

  boolean follows(IndirectDeletion other) {
    return isOf(other.seen) && !other.isOf(seen);
  }

  boolean spares(RunRecord copy) {
    var merger = new RecordMerger(seen, copy);
    return merger.lacksPin() || merger.lacksBatch() || expired && merger.lacksRenewal();
  }

  /** What this deletion would have left of a run that it spares. */
  RunRecord remainsOf(RunRecord copy) {
    RunRecord rest = copy;
    for (String batch : expired ? List.<String>of() : seen.batches()) {
      if (rest.batches().size() > 1 && new RecordMerger(rest, seen).isSameJoining(batch)) {
        rest = rest.without(batch);
      }
    }
    return rest;
  }
}
