package io.cutcheck.cluster.http;

import io.cutcheck.cluster.archive.DamagedData;
import io.cutcheck.cluster.catalog.batch.Doubt;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.keeper.CatalogService;
import io.cutcheck.cluster.keeper.RebuildOptions;
import io.cutcheck.cluster.keeper.RebuildRefused;
import io.cutcheck.cluster.keeper.RebuildResult;
import io.cutcheck.cluster.keeper.rebuild.BackupFile;
import io.cutcheck.cluster.security.Role;
import io.cutcheck.cluster.store.scratch.HashedFile;
import io.cutcheck.cluster.store.scratch.ScratchFolder;
import io.cutcheck.cluster.upload.ForgottenRuns;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** Backing the catalog up, and rebuilding it. */
public record RecoveryRoutes(CatalogService log, ScratchFolder scratch, ForgottenRuns forgotten) {
  public void addTo(Routes routes) {
    routes.dump("/v1/cluster/backup", this::backUp);
    // Outside /v1, which a node does not serve until it has its catalog.
    routes.add("POST", "/admin/rebuild", Role.ADMIN, this::rebuildOrAccept);
  }

  private void backUp(HttpCall call) throws IOException {
    // Once the answer has begun, a failure can only cut it off.
    if (log.catalog().barrier() == 0) {
      throw new HttpProblem(409, BackupFile.NOTHING_TO_BACK_UP);
    }
    call.stream("application/octet-stream", -1, log::backup);
  }

  private void rebuildOrAccept(HttpCall call) throws IOException, InterruptedException {
    boolean force = call.flag("force");
    Optional<String> prefix = call.parameter("accept");
    try (HashedFile body = scratch.spool(call.body(), Long.MAX_VALUE)) {
      boolean hasBackup = body.blob().bytes() > 0;
      if (prefix.isPresent() && (force || hasBackup)) {
        throw new HttpProblem(400, "rebuild first, and accept batches once you have seen them");
      }
      call.reply(
          200,
          prefix.isPresent()
              ? accept(call, prefix.get())
              : body.<RebuildResult, InterruptedException, IOException>read(
                  file -> rebuild(call, force, Optional.of(file).filter(_ -> hasBackup))));
    }
  }

  private RebuildResult rebuild(HttpCall call, boolean force, Optional<Path> backup)
      throws IOException, InterruptedException {
    if (backup.isPresent()) {
      requireWhole(backup.get());
    }
    call.requireClient(); // There may be no catalog that could give this call a position.
    try {
      RebuildResult result = log.rebuild(new RebuildOptions(force, backup));
      if (result.changed() && (force || backup.isPresent())) {
        forgotten.await();
      }
      return result;
    } catch (RebuildRefused e) {
      throw new HttpProblem(409, e.getMessage());
    }
  }

  private static void requireWhole(Path backup) throws IOException, InterruptedException {
    if (BackupFile.isOfOlderVersion(backup)) {
      throw new HttpProblem(
          422, "a version before 3.0 has made this backup; restore it with that, and then upgrade");
    }
    try {
      BackupFile.verify(backup);
    } catch (DamagedData e) {
      throw new HttpProblem(422, e.getMessage());
    }
  }

  private RebuildResult accept(HttpCall call, String prefix) throws IOException {
    long position = log.catalog().barrier();
    call.requireClient();
    log.catalog()
        .execute(
            new Doubt.Accept(
                Call.at(position)
                    .by(call.caller().name(), call.caller().prefixes(), Clock.SYSTEM.now()),
                prefix));
    return new RebuildResult(
        true,
        log.catalog().position(),
        "no batch whose name begins with \"%s\" is in doubt".formatted(prefix)
            + (prefix.isEmpty()
                ? ""
                : ". After a forced rebuild nothing expires until --accept ''"));
  }
}
