package io.cutcheck.cluster.coordination;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URLDecoder;
import java.net.URLEncoder;

/**
 * A node, for the length of one ZooKeeper session.
 *
 * @param id the same after a restart, whatever became of the disk
 * @param incarnation the session's id: new after every restart or lost session, and the owner of
 *     the node's ephemeral znodes. One whose session has ended never returns.
 * @param zone empty if none was given
 */
public record Member(String id, long incarnation, URI url, String zone, boolean keeper) {
  /** A znode's name says everything, so that nobody has to read the znode of a newcomer. */
  String znodeName() {
    return String.join(
        ",",
        URLEncoder.encode(id, UTF_8),
        Long.toHexString(incarnation),
        url.getScheme(),
        url.getAuthority(),
        URLEncoder.encode(zone, UTF_8),
        keeper ? "k" : "n");
  }

  static Member ofZnodeName(String name) {
    String[] parts = name.split(",");
    return new Member(
        URLDecoder.decode(parts[0], UTF_8),
        Long.parseUnsignedLong(parts[1], 16),
        URI.create(parts[2] + "://" + parts[3]),
        URLDecoder.decode(parts[4], UTF_8),
        parts[5].equals("k"));
  }

  Member inSession(long session) {
    return new Member(id, session, url, zone, keeper);
  }
}
