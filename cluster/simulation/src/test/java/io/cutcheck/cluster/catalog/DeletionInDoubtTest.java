package io.cutcheck.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.batch.Doubt;
import io.cutcheck.cluster.catalog.lifecycle.DeleteRun;
import io.cutcheck.cluster.catalog.lifecycle.Upload;
import io.cutcheck.cluster.catalog.lifecycle.UploadOutcome;
import io.cutcheck.cluster.catalog.run.RunTable;
import org.junit.jupiter.api.Test;

class DeletionInDoubtTest {
  private final Client client = new Client();

  @Test
  void aDeletedRunDoesNotComeBackFromAFileThatLacksItsName() {
    client.send(client.upload("r", null));
    String name = RunTable.restoredName(client.stored("r").orElseThrow().facts().tar());
    Upload fromOldFile = client.upload(name, null);
    Upload ofOtherLogs = client.upload(RunTable.restoredName(Client.blob("other")), null);
    client.catalog.commit(
        tx -> {
          Doubt.raise(tx);
          return null;
        });

    client.run(new DeleteRun(client.now(), "r"));

    assertThat(client.send(fromOldFile)).isEqualTo(UploadOutcome.Kind.REFUSED);
    assertThat(client.send(ofOtherLogs)).isEqualTo(UploadOutcome.Kind.CREATED);
  }
}
