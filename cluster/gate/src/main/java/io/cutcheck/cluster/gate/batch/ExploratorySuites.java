package io.cutcheck.cluster.gate.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.gate.GateTable;
import io.cutcheck.cluster.catalog.lookup.SuiteByName;
import java.util.List;

/**
 * The versions that a batch was only asked out of curiosity: after its gate, or on its page. A gate
 * that names no suite leaves them out.
 */
final class ExploratorySuites {
  private static final long FNV_OFFSET = 0xcbf29ce484222325L;
  private static final long FNV_PRIME = 0x100000001b3L;

  private ExploratorySuites() {}

  /** None if the batch has no others. */
  static List<BatchHead.Version> among(Rows rows, long batchId, List<BatchHead.Version> versions) {
    List<BatchHead.Version> found =
        versions.stream()
            .filter(
                it ->
                    GateTable.isRecheck(rows, batchId, it.exact())
                        || isFromThePage(rows, it)
                            && !GateTable.hasUnansweredGate(rows, batchId, it.suite()))
            .filter(it -> GateTable.answer(rows, batchId, it.exact()).isEmpty())
            .toList();
    return found.size() < versions.size() ? found : List.of();
  }

  /** The page names a suite after the FNV-1a hash of its text, as nobody does by accident. */
  private static boolean isFromThePage(Rows rows, BatchHead.Version version) {
    String name = version.suite().substring(version.suite().lastIndexOf('.') + 1);
    if (!name.startsWith("asked-")) {
      return false;
    }
    long hash = FNV_OFFSET;
    for (byte it : new SuiteByName(version.exact()).read(rows).orElse("").getBytes(UTF_8)) {
      hash = (hash ^ Byte.toUnsignedLong(it)) * FNV_PRIME;
    }
    return name.equals("asked-" + Long.toUnsignedString(hash, Character.MAX_RADIX));
  }
}
