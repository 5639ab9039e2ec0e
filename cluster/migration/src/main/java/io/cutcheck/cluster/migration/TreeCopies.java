package io.cutcheck.cluster.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.migration.OldTree.Znode;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.PeerEndpoint;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.zookeeper.ZooKeeper;

/**
 * The old tree as each embedded server has it. Versions before 2.1 could leave them different for
 * good, and a disk might then be held against one tree while another is upgraded. The log's own
 * znodes are younger than any such split, so only the upgrade needs to look.
 */
record TreeCopies(Migration.OwnServer server, OldDiskSurvey survey) {
  private static final String DIGEST = "/peer/upgrade/digest";

  PeerEndpoint endpoint() {
    return PeerEndpoint.post(DIGEST, _ -> OldTree.checked(this::ownDigest));
  }

  /** The digest that all of them have, or none with an external ensemble. It must be locked. */
  Set<Long> requireAlike() {
    List<Member> servers = survey.peers().all().stream().filter(Member::runsZooKeeper).toList();
    Set<Long> digests = Set.copyOf(survey.ask(servers, DIGEST, Long.class));
    if (digests.size() > 1) {
      throw new UpgradeRefused(
          "the older version's catalog is not sound: its ZooKeeper servers hold different ones."
              + " Nothing was changed. Start all nodes with 2.1. If they log that too many disks"
              + " are damaged, start those again without their \"keeper\" folders. Then run its"
              + " \"cutcheck cluster rebuild --server URL\", and upgrade again");
    }
    return digests;
  }

  /** A server that was away may have brought another tree, and no session ends for that. */
  void requireStill(Set<Long> before) throws Unavailable {
    if (!requireAlike().equals(before)) {
      throw new Unavailable("the old catalog has changed during the upgrade, which begins again");
    }
  }

  private long ownDigest() throws IOException, InterruptedException {
    ZooKeeper session = server.connect();
    try {
      var tree = OldTree.synced(() -> session);
      var sum = new AtomicLong();
      tree.walk(
          path -> {
            Optional<Znode> znode =
                tree.read(path).filter(it -> it.stat().getEphemeralOwner() == 0);
            znode.ifPresent(it -> sum.addAndGet(digestOf(it)));
            return znode.map(Znode::stat);
          });
      return sum.get();
    } finally {
      session.close();
    }
  }

  private static long digestOf(Znode znode) {
    MessageDigest digest = Sha256.newDigest();
    digest.update((znode.path() + '\0').getBytes(UTF_8));
    return ByteBuffer.wrap(digest.digest(znode.data())).getLong();
  }
}
