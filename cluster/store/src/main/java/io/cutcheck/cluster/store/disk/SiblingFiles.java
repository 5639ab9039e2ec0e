package io.cutcheck.cluster.store.disk;

import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.Pack;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the other small files of a folder on the members' disks, without the catalog. */
public record SiblingFiles(Peers peers, LocalReplicas disk) {
  private static final Logger LOG = LoggerFactory.getLogger(SiblingFiles.class);
  private static final String PATH = "/peer/siblings/";

  /** Answers with the file at that place among them, or beyond the last with nothing. */
  public PeerEndpoint endpoint() {
    return PeerEndpoint.get(
        PATH + "{run}/{file}",
        call -> own(new FileName(call.name("run"), call.name("file")), call.number("place", 0)));
  }

  public void search(FileName file, Predicate<byte[]> hasEnough) {
    for (Member node : Peers.rank(file.run(), peers.all())) {
      try {
        byte[] sibling;
        for (int place = 0; (sibling = on(node, file, place)).length > 0; place++) {
          if (hasEnough.test(sibling)) {
            return;
          }
        }
      } catch (IOException e) {
        LOG.debug("{} does not say what it has beside {}", node.id(), file, e);
      }
    }
  }

  private byte[] on(Member node, FileName file, int place) throws IOException {
    return peers.isSelf(node.id())
        ? own(file, place)
        : peers.download(
            node,
            PATH + file.run() + "/" + file.leaf() + "?place=" + place,
            InputStream::readAllBytes);
  }

  private byte[] own(FileName file, long place) throws IOException {
    Stream<Path> named =
        disk.folders().filesOf(file.run()).stream()
            .filter(other -> !other.equals(file))
            .map(disk.folders()::path);
    Stream<Path> aside = disk.setAside().of(file.run()).stream().map(SetAsideFolder.Aside::path);
    Optional<Path> found =
        Stream.concat(named, aside)
            .filter(
                path -> RunFolders.sizeOf(path) > 0 && RunFolders.sizeOf(path) <= Pack.MOST_BYTES)
            .skip(place)
            .findFirst();
    return found.isEmpty() ? new byte[0] : Files.readAllBytes(found.get());
  }
}
