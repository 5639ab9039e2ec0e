package io.cutcheck.cluster.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException.NoAuthException;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TreeLockTest {
  @TempDir Path folder;

  @Test
  void anOldProgramCanWriteNothingUntilItIsUnlocked() throws Exception {
    try (var fixture = new Fixture("54240ace-disks", folder)) {
      ZooKeeper old = fixture.connect();
      String member = OldTree.ROOT + "/members/alive";
      old.create(member, new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.EPHEMERAL);
      List<String> paths = new CopyOnWriteArrayList<>();
      fixture.catalog.tree().walkUpwards(path -> paths.add(OldTree.ROOT + path));
      // The fixture's own members go with their sessions, at any moment.
      paths.removeIf(path -> path.contains("/members/") && !path.equals(member));
      assertThat(paths).contains(OldTree.ROOT + OldCatalog.runPath("late") + "/nightly");

      new TreeLock(fixture.catalog.tree()).lock();
      for (String path : paths) {
        assertThatThrownBy(() -> old.setData(path, new byte[0], -1))
            .as(path)
            .isInstanceOf(NoAuthException.class);
      }
      assertThatThrownBy(() -> join(old)).isInstanceOf(NoAuthException.class);

      new TreeLock(new OldTree(fixture.connect())).unlock();
      for (String path : paths) {
        assertThat(old.getACL(path, null)).as(path).isEqualTo(ZooDefs.Ids.OPEN_ACL_UNSAFE);
      }
    }
  }

  @Test
  void theSealOutlastsTheTreeAndIsNeverUnlocked() throws Exception {
    try (var fixture = new Fixture("d6bdd11-disks", folder)) {
      String id = fixture.id();
      var lock = new TreeLock(fixture.catalog.tree());
      lock.lock();
      lock.seal();
      lock.seal();
      lock.unlock();
      lock.clear();

      assertThat(fixture.id()).isEqualTo(id);
      assertThat(fixture.catalog.tree().names("")).containsExactly("id", "members");
      assertThatThrownBy(() -> fixture.catalog.tree().read("/id", String.class))
          .isInstanceOf(UpgradeRefused.class);
      assertThatThrownBy(() -> join(fixture.connect())).isInstanceOf(NoAuthException.class);
    }
  }

  private static void join(ZooKeeper old) throws Exception {
    old.create(
        OldTree.ROOT + "/members/old",
        new byte[0],
        ZooDefs.Ids.OPEN_ACL_UNSAFE,
        CreateMode.EPHEMERAL);
  }
}
