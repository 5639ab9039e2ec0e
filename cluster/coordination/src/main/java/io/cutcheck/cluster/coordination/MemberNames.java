package io.cutcheck.cluster.coordination;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.peer.Member;
import java.net.URI;
import java.net.URLDecoder;
import java.net.URLEncoder;

/** Encodes a member as the name of its znode, so that nobody has to read a new member's znode. */
final class MemberNames {
  private MemberNames() {}

  static String encode(Member member) {
    return String.join(
        ",",
        URLEncoder.encode(member.id(), UTF_8),
        Long.toHexString(member.incarnation()),
        member.url().getScheme(),
        member.url().getAuthority(),
        URLEncoder.encode(member.zone(), UTF_8),
        member.runsZooKeeper() ? "k" : "n",
        URLEncoder.encode(member.machine(), UTF_8),
        URLEncoder.encode(member.address(), UTF_8),
        String.valueOf(member.formatLevel()));
  }

  static Member decode(String name) {
    String[] parts = name.split(",");
    return new Member(
        URLDecoder.decode(parts[0], UTF_8),
        Long.parseUnsignedLong(parts[1], 16),
        URI.create(parts[2] + "://" + parts[3]),
        URLDecoder.decode(parts[4], UTF_8),
        parts[5].equals("k"),
        URLDecoder.decode(parts[6], UTF_8),
        URLDecoder.decode(parts[7], UTF_8),
        Integer.parseInt(parts[8]));
  }
}
