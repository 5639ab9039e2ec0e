package io.cutcheck.cluster.peer;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What follows from one list of members.
 *
 * @param all one for each id: a restarted node's old session may linger beside its new one
 * @param workers those that store and check runs
 */
record MemberIndex(
    List<Member> source, Map<String, Member> byId, List<Member> all, List<Member> workers) {
  /** From this size on, ZooKeeper servers have enough to do with the catalog. */
  static final int LARGE = 50;

  static MemberIndex of(List<Member> members) {
    var byId = new LinkedHashMap<String, Member>();
    members.forEach(member -> byId.put(member.id(), member));
    List<Member> all = List.copyOf(byId.values());
    return new MemberIndex(
        members,
        byId,
        all,
        all.size() < LARGE ? all : all.stream().filter(member -> !member.runsZooKeeper()).toList());
  }
}
