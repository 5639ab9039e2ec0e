package io.cutcheck.cluster.peer;

import io.cutcheck.cluster.common.FormatLevel;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What follows from one list of members and one set of draining nodes.
 *
 * @param all one for each id: a restarted node's old session may linger beside its new one
 * @param workers those that take new runs
 * @param older the members of versions that this one does not run beside. They are in no other list
 */
record MemberIndex(
    List<Member> source,
    Set<String> draining,
    Map<String, Member> byId,
    List<Member> all,
    List<Member> workers,
    List<Member> older) {
  /** From this size on, ZooKeeper servers have enough to do with the catalog. */
  static final int LARGE = 50;

  static MemberIndex of(List<Member> members, Set<String> draining) {
    var byId = new LinkedHashMap<String, Member>();
    members.stream()
        .filter(member -> !isOlder(member))
        .forEach(member -> byId.put(member.id(), member));
    List<Member> all = List.copyOf(byId.values());
    List<Member> staying = all.stream().filter(member -> !draining.contains(member.id())).toList();
    List<Member> workers =
        staying.size() < LARGE
            ? staying
            : staying.stream().filter(member -> !member.runsZooKeeper()).toList();
    return new MemberIndex(
        members,
        draining,
        byId,
        all,
        workers,
        members.stream().filter(MemberIndex::isOlder).toList());
  }

  static boolean isOlder(Member member) {
    return member.formatLevel() < FormatLevel.OLDEST_SERVED;
  }

  boolean has(Member session) {
    return byId.get(session.id()) instanceof Member known
        && (known.equals(session) || source.contains(session));
  }

  boolean isWorker(Member node) {
    return !draining.contains(node.id())
        && !(node.runsZooKeeper()
            && byId.containsKey(node.id())
            && !workers.contains(byId.get(node.id())));
  }
}
