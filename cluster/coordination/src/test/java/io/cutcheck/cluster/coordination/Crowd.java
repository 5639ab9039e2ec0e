package io.cutcheck.cluster.coordination;

import java.nio.file.Path;

/** Members that are only names on the list. */
public final class Crowd {
  private Crowd() {}

  /** Adds so many, through this node's session. They outlast it. */
  public static void list(Coordination node, int count) throws Exception {
    for (int number = 1; number <= count; number++) {
      var flags = CoordinationFlags.parse("--id=listed" + number, "--no-keeper");
      var member = OwnMachine.member(flags.resolve(Path.of(""), 1000 + number), false);
      String name = MemberNames.encode(member.inSession(number, false));
      node.curator().create().forPath("/members/" + name);
    }
  }
}
