package io.cutcheck.previous;

import io.cutcheck.previous.coordination.CoordinationOptions;
import io.cutcheck.previous.s3.S3Settings;
import io.cutcheck.previous.search.SearchSettings;
import io.cutcheck.previous.services.CheckingSettings;
import io.cutcheck.previous.store.StoreSettings;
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
