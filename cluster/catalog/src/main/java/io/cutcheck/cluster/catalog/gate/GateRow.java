package io.cutcheck.cluster.catalog.gate;

/**
 * That a batch was gated, and with which {@code --since}. It decides only what readers are shown: a
 * gate goes by its own options.
 *
 * @param since what that other batch had at the time; null for a gate without the option
 * @param line the one that it named, if the batch had none; else null
 * @param readOnly whether its token may only read. It can then make what is shown only graver
 */
public record GateRow(Night since, String line, boolean readOnly) {
  /** A gate that is repeated with the same options takes its own place. */
  public String options() {
    return (since == null ? "" : since.batch()) + " " + (line == null ? "" : line);
  }
}
