package io.cutcheck.importer;

import java.util.List;
import java.util.Set;

/**
 * What the user knows about a run, and its logs don't say.
 *
 * @param accepted the doubts that don't apply, or don't matter, to this system
 */
public record ImportOptions(List<InitialValue> initialValues, Set<DoubtKind> accepted) {
  public static final ImportOptions NONE = new ImportOptions(List.of(), Set.of());
}
