package io.cutcheck.cluster.keeper;

import java.nio.file.Path;
import java.util.Optional;

/**
 * @param force whether to go on from a history that may lack acknowledged calls
 * @param backup used only if calls may be missing and it has more than what is left, and then as if
 *     by force
 */
public record RebuildOptions(boolean force, Optional<Path> backup) {}
