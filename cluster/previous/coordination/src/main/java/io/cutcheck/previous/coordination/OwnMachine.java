package io.cutcheck.previous.coordination;

import io.cutcheck.cluster.peer.Member;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** Finds out which machine a node is on, since its host name may be one of several. */
final class OwnMachine {
  /** Unlike /etc/machine-id, containers share it, and the clones of an image don't. */
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  private OwnMachine() {}

  /** The node before it has joined. */
  static Member member(CoordinationOptions options, boolean runsZooKeeper) {
    String kernel = kernel();
    String address = kernel.isEmpty() ? "" : address(options.url());
    return new Member(
        options.id(), 0, options.url(), options.zone(), runsZooKeeper, kernel, address);
  }

  private static String kernel() {
    try {
      UUID boot = UUID.fromString(Files.readString(BOOT_ID).strip());
      return Long.toHexString(boot.getMostSignificantBits());
    } catch (IOException | IllegalArgumentException notLinux) {
      return "";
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
