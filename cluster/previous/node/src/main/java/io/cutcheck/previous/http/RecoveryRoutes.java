package io.cutcheck.previous.http;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.jobs.SuiteCache;
import io.cutcheck.cluster.security.Role;
import io.cutcheck.previous.store.CatalogBackup;
import io.cutcheck.previous.store.CatalogRebuilder;
import io.cutcheck.previous.store.ForeignCatalog;
import io.cutcheck.previous.store.HashedFile;
import io.cutcheck.previous.store.ScratchFolder;
import java.io.IOException;
import java.util.Optional;

/** Backing the catalog up, and rebuilding it. */
public record RecoveryRoutes(Catalog catalog, CatalogRebuilder rebuilder, ScratchFolder scratch) {
  public void addTo(Routes routes) {
    routes.dump("/v1/cluster/backup", this::backUp);
    // Outside /v1, which a node does not serve until it has its catalog.
    routes.add("POST", "/admin/rebuild", Role.ADMIN, this::rebuild);
    PeerRoutes.add(routes, rebuilder.endpoint());
    PeerRoutes.add(routes, rebuilder.notesEndpoint());
    PeerRoutes.add(routes, rebuilder.deletionsEndpoint());
  }

  private void backUp(HttpCall call) throws IOException {
    catalog.catchUp();
    // It would replace a file that has what this catalog has lost.
    catalog.missing().requireAllRuns();
    catalog.missing().requireWholeBatches();
    call.stream("text/plain; charset=utf-8", -1, out -> CatalogBackup.write(catalog, out));
  }

  private void rebuild(HttpCall call) throws IOException, InterruptedException {
    try (HashedFile body = scratch.spool(call.body(), Long.MAX_VALUE)) {
      Optional<CatalogBackup> backup =
          body.blob().bytes() == 0
              ? Optional.empty()
              : Optional.of(CatalogBackup.open(body.file()).withSuitesThat(SuiteCache::parses));
      call.requireClient(); // There may be no catalog in which to look for marks.
      call.reply(200, rebuilder.rebuild(backup, call.flag("force")));
    } catch (CatalogBackup.Damaged e) {
      throw new HttpProblem(422, e.getMessage());
    } catch (ForeignCatalog e) {
      throw new HttpProblem(409, e.getMessage());
    }
  }
}
