package io.cutcheck.cluster.search;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/**
 * @param checkpointEvery how much of a search the death of its owner may cost
 * @param failpoints for fault tests: see {@link UnitFailpoints}
 */
public record SearchSettings(Duration checkpointEvery, Optional<Path> failpoints) {}
