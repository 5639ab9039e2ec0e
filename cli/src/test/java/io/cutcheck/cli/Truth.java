package io.cutcheck.cli;

import java.util.List;

/**
 * What a simulator has found out about its own run, without the engine.
 *
 * @param questions globs for some questions, of which one must fail exactly if the property is
 *     broken. A recipe's name starts with "cookbook/"
 */
record Truth(boolean broken, List<String> questions) {
  static Truth of(boolean broken, String... questions) {
    return new Truth(broken, List.of(questions));
  }
}
