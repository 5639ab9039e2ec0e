package io.cutcheck.cluster.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.migration.OldTree.Znode;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.data.Stat;

/**
 * Takes the old tree away from old programs. <i>Locked</i>, it is read-only for them, which can be
 * undone. <i>Sealed</i>, it has an id that none of them can parse, which also stops one whose own
 * ZooKeeper server checks no ACLs. Every step may be cut short and repeated.
 */
record TreeLock(OldTree tree) {
  private static final String ID = "/id";
  private static final String MEMBERS = "/members";

  /** Old programs quote the first word in their error. */
  private static final String SEAL = "this_cluster_was_upgraded_to_version_3 ";

  /** It keeps out old programs, not people, so it is no secret. */
  private static final byte[] PASSWORD = "upgrade:upgrade".getBytes(UTF_8);

  /** The digest is the password's SHA-1. ZooKeeper asks whether the list contains null. */
  private static final List<ACL> LOCKED =
      Arrays.asList(
          new ACL(ZooDefs.Perms.READ, ZooDefs.Ids.ANYONE_ID_UNSAFE),
          new ACL(ZooDefs.Perms.ALL, new Id("digest", "upgrade:qB6jmfSmBnTAtAF8QZ4RVuf43HI=")));

  /** Empty if no old version has laid out a catalog. */
  Optional<String> catalogId() {
    return tree.read(ID)
        .map(id -> isSeal(id) ? id.text().substring(SEAL.length()) : id.as(String.class));
  }

  boolean isSealed() {
    return tree.read(ID).filter(TreeLock::isSeal).isPresent();
  }

  private static boolean isSeal(Znode id) {
    return id.text().startsWith(SEAL);
  }

  /** The id is locked first and unlocked last, so it tells whether any znode may be. */
  void lock() {
    signIn();
    setAcl(ID, LOCKED);
    CrashPoint.UPGRADE_LOCKING.reach();
    tree.walk(path -> setAcl(path, LOCKED));
  }

  void unlock() {
    var open = ZooDefs.Ids.OPEN_ACL_UNSAFE;
    if (isLocked() && !isSealed()) {
      signIn();
      tree.walk(path -> setAcl(path, ID.equals(path) ? LOCKED : open));
      setAcl(ID, open);
    }
  }

  boolean isLocked() {
    return OldTree.call(ID, full -> tree.session().getACL(full, null)).orElse(List.of()).size() > 1;
  }

  void seal() {
    String id = catalogId().orElseThrow();
    signIn();
    OldTree.call(ID, full -> tree.session().setData(full, (SEAL + id).getBytes(UTF_8), -1));
  }

  /** Frees ZooKeeper's heap. The seal stays, and so does the locked list of members. */
  void clear() {
    seal();
    setAcl(MEMBERS, LOCKED);
    Set<String> kept = Set.of(ID, MEMBERS);
    tree.walkUpwards(
        path ->
            OldTree.call(
                path,
                full -> {
                  if (!kept.contains(path)) {
                    tree.session().delete(full, -1);
                  }
                  return null;
                }));
  }

  boolean isCleared() {
    return isSealed() && tree.paths("").allMatch(Set.of(ID, MEMBERS)::contains);
  }

  private void signIn() {
    tree.session().addAuthInfo("digest", PASSWORD);
  }

  private Optional<Stat> setAcl(String path, List<ACL> acl) {
    return OldTree.call(path, full -> tree.session().setACL(full, acl, -1));
  }
}
