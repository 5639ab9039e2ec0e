package io.cutcheck.cluster;

import io.cutcheck.cluster.coordination.CoordinationOptions;
import io.cutcheck.cluster.jobs.CheckingSettings;
import io.cutcheck.cluster.s3.S3Settings;
import io.cutcheck.cluster.search.SearchSettings;
import io.cutcheck.cluster.store.StoreSettings;
import java.nio.file.Path;
import java.util.List;

/** Everything that a node is started with. */
public record NodeSettings(
    Path data,
    CoordinationOptions place,
    List<String> allowedHosts,
    StoreSettings store,
    long repairBytesASecond,
    S3Settings s3,
    CheckingSettings jobs,
    SearchSettings search) {}
