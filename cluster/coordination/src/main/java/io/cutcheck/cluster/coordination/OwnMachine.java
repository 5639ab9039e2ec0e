package io.cutcheck.cluster.coordination;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.cutcheck.cluster.peer.Member;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.stream.Stream;

/** Finds out which machine a node is on, since its host name may be one of several. */
final class OwnMachine {
  /** Unlike /etc/machine-id, containers share it, and the clones of an image don't. */
  private static final String BOOT_ID = "sys/kernel/random/boot_id";

  private OwnMachine() {}

  /** The node before it has joined. */
  static Member member(CoordinationOptions options, boolean runsZooKeeper) {
    return new Member(
        options.id(),
        0,
        options.url(),
        options.zone(),
        runsZooKeeper,
        options.machine(),
        address(options.url()));
  }

  /** Empty if there is none, or it is only this container's. */
  static String bootId(Path proc) {
    try {
      UUID boot = UUID.fromString(Files.readString(proc.resolve(BOOT_ID)).strip());
      return hidesBootId(proc) ? "" : Long.toHexString(boot.getMostSignificantBits());
    } catch (IOException | IllegalArgumentException notLinux) {
      return "";
    }
  }

  /** LXC and systemd-nspawn mount a random one over the kernel's. */
  static boolean hidesBootId(Path proc) {
    try (Stream<String> mounts = Files.lines(proc.resolve("self/mountinfo"), ISO_8859_1)) {
      return mounts.anyMatch(mount -> mount.contains(" /proc/" + BOOT_ID + " "));
    } catch (IOException notLinux) {
      return false;
    }
  }

  private static String address(URI url) {
    String name = url.getAuthority().replaceFirst(":[0-9]+$", "");
    try {
      InetAddress address = InetAddress.getByName(name);
      return address.equals(InetAddress.ofLiteral("::1")) ? "127.0.0.1" : address.getHostAddress();
    } catch (IOException knownOnlyToOthers) {
      return name;
    }
  }
}
