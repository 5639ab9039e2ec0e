package io.cutcheck.cluster.archive;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A small disk in memory. */
record TestDisk(Path folder) {
  static TestDisk blank() {
    var small = Configuration.unix().toBuilder().setBlockSize(256).setMaxSize(32 << 20).build();
    return new TestDisk(Jimfs.newFileSystem(small).getPath("/archive"));
  }

  List<Path> files() throws IOException {
    if (!Files.exists(folder)) {
      return List.of();
    }
    try (Stream<Path> all = Files.walk(folder)) {
      return all.filter(file -> file.toString().matches(".*\\.(log|snapshot)")).sorted().toList();
    }
  }

  TestDisk copy() throws IOException {
    TestDisk copy = blank();
    for (Path file : files()) {
      Path target = copy.folder.resolve(file.toString());
      Files.createDirectories(target.getParent());
      Files.copy(file, target);
    }
    return copy;
  }

  /** Takes all the room that is left. */
  void fill() throws IOException {
    long free = folder.getFileSystem().getFileStores().iterator().next().getUsableSpace();
    Files.write(folder.resolveSibling("ballast"), new byte[(int) free]);
  }

  void free() throws IOException {
    Files.delete(folder.resolveSibling("ballast"));
  }

  /** Flips a bit, cuts the file short, or deletes it. */
  static void damage(Path file, RandomGenerator random) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int kind = bytes.length == 0 ? 0 : random.nextInt(3);
    if (kind == 0) {
      Files.delete(file);
    } else if (kind == 1) {
      Files.write(file, Arrays.copyOf(bytes, random.nextInt(bytes.length)));
    } else {
      bytes[random.nextInt(bytes.length)] ^= 4;
      Files.write(file, bytes);
    }
  }
}
