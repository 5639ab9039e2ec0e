package io.cutcheck.cluster;

import io.cutcheck.cluster.coordination.CoordinationOptions;
import io.cutcheck.cluster.jobs.JobServices;
import io.cutcheck.cluster.search.SearchSettings;
import io.cutcheck.cluster.store.StoreSettings;
import java.nio.file.Path;

/** Everything that a node is started with. */
public record NodeSettings(
    Path data,
    CoordinationOptions place,
    StoreSettings store,
    JobServices.Settings jobs,
    SearchSettings search) {}
