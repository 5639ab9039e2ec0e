package io.cutcheck.cluster.gate.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.cluster.common.Sha256;
import java.security.MessageDigest;
import java.util.HexFormat;

/**
 * Tells whether a batch is still the one that was gated. It covers what the batch declares, its
 * runs and rejections, and what one version has found in them. Expiry, pins, tags, repeated uploads
 * and other suites leave it as it is. Answers are stored with it, so it can't change.
 */
final class ContentHash {
  private final MessageDigest digest = Sha256.newDigest();
  private final StringBuilder pending = new StringBuilder();

  /** Runs come in the order of their names. */
  void add(ReadMembers.Run run) {
    add("run", run.name(), run.events(), run.warnings().size(), run.setAside());
    if (run.results() instanceof Results results) {
      add(results.statuses(), results.warned(), results.partlyConfirmed());
    }
    run.failures().forEach(it -> add(it.question(), it.kind(), it.key()));
    flush();
  }

  String finish(BatchReader.Rest rest) {
    rest.rejections().forEach(it -> add("rejection", it.name()));
    BatchRow.Declaration said = rest.row().declared();
    add(said.line(), said.base(), said.runs().value(), said.stopped());
    add(rest.row().deleted(), rest.inDoubt());
    flush();
    return HexFormat.of().formatHex(digest.digest());
  }

  private void add(Object... parts) {
    for (Object part : parts) {
      String text = part == null ? "" : part.toString();
      pending.append(text.length()).append(':').append(text);
    }
  }

  private void flush() {
    digest.update(pending.toString().getBytes(UTF_8));
    pending.setLength(0);
  }
}
