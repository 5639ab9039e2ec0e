package io.cutcheck.cluster.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.common.Bucket;
import io.cutcheck.cluster.common.FreePorts;
import io.cutcheck.cluster.common.S3Location;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.TooLarge;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.scratch.ReceivedUpload;
import io.cutcheck.cluster.store.scratch.ScratchFolder;
import io.cutcheck.testkit.TestS3;
import io.cutcheck.trace.IgnoredFiles;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store's bucket and the source buckets, on a real S3 server. */
class S3BucketTest {
  private static final byte[] BYTES = "bytes".getBytes(UTF_8);

  @TempDir private static Path home;
  private static TestS3 server;
  private static S3Service service;

  @TempDir private Path scratch;

  @BeforeAll
  static void start() throws IOException {
    server = TestS3.start(Path.of("../.."), home, FreePorts.freeBlock(1));
    service = new S3Service(Optional.of(server.endpoint()));
  }

  @AfterAll
  static void stop() {
    service.close();
    server.close();
  }

  @Test
  void anObjectIsThereFromItsPutToItsDeletionAndOnlyUnderItsOwnPrefix() throws IOException {
    S3Bucket bucket = open("s3://store/prod");
    bucket.put("runs/r@night:1/a", BYTES);
    open("s3://store/production").put("runs/r/b", BYTES);

    assertThat(bucket.get("runs/r@night:1/a", InputStream::readAllBytes)).contains(BYTES);
    assertThat(keys(bucket)).containsExactly("runs/r@night:1/a");
    bucket.delete("runs/r@night:1/a");
    bucket.delete("runs/r@night:1/a");
    assertThat(bucket.get("runs/r@night:1/a", InputStream::readAllBytes)).isEmpty();
  }

  @Test
  void aListingKeepsTheCharactersThatItsEncodingEscapes() throws IOException {
    S3Bucket bucket = open("s3://store/a+b 100%");
    bucket.put("c+d 5%/e", BYTES);

    assertThat(keys(bucket)).containsExactly("c+d 5%/e");
  }

  @Test
  void aListingGoesOnPastItsFirstPage() throws IOException {
    Path folder = Files.createDirectories(server.folder().resolve("store/many"));
    for (int i = 0; i < 1100; i++) {
      Files.write(folder.resolve("object-" + i), BYTES);
    }

    assertThat(keys(open("s3://store/many"))).hasSize(1100).doesNotHaveDuplicates().isSorted();
  }

  @Test
  void aFileThatHasChangedSinceItWasHashedIsNotStored() throws IOException {
    S3Bucket bucket = open("s3://store/damaged");
    Path file = Files.writeString(scratch.resolve("file"), "bites");

    assertThatThrownBy(() -> bucket.put("key", file, Sha256.of(BYTES)))
        .isInstanceOf(IOException.class);
    assertThat(keys(bucket)).isEmpty();
  }

  /** To the store, an absent object is a lost file, or a bucket that has no owner. */
  @Test
  void aMissingBucketOrServerIsAFailureAndNotAnAbsentObject() throws IOException {
    URI closedPort = URI.create("http://127.0.0.1:" + FreePorts.freeBlock(1));
    try (var down = new S3Service(Optional.of(closedPort))) {
      for (S3Bucket bucket :
          List.of(open("s3://absent/prod"), down.open(S3Location.parse("s3://store/prod")))) {
        assertThatThrownBy(() -> bucket.get("key", InputStream::readAllBytes))
            .isInstanceOf(Unavailable.class)
            .hasMessageContaining(bucket.location());
        assertThatThrownBy(() -> bucket.list("")).isInstanceOf(Unavailable.class);
      }
    }
  }

  @Test
  void aFolderOfLogsIsFetchedAsATarWithinTheLimitAndLeavesNothingBehind() throws Exception {
    Path run = Files.createDirectories(server.folder().resolve("logs/night/run"));
    Files.writeString(run.resolve("a.jsonl"), "{}\n{}\n");
    Files.writeString(run.resolve("b.jsonl"), "{}\n");
    S3Location location = S3Location.parse("s3://logs/night/run");

    try (ReceivedUpload tar = sources().fetch(location, IgnoredFiles.NONE, 1 << 20).orElseThrow()) {
      assertThat(tar.read(file -> Traces.read(RunSource.of(file))).events().count()).isEqualTo(3);
    }
    assertThatThrownBy(() -> sources().fetch(location, IgnoredFiles.NONE, 4))
        .isInstanceOf(TooLarge.class);
    assertThat(scratch).isEmptyDirectory();
  }

  @Test
  void itsOtherFilesAreJudgedButNotKept() throws Exception {
    Path run = Files.createDirectories(server.folder().resolve("logs/night/mixed"));
    Files.writeString(run.resolve("a.jsonl"), "{}\n");
    Files.writeString(run.resolve("b.json"), "{\"set\":{\"x\":1}}\n");
    Files.write(run.resolve("core"), new byte[3 << 20]);

    try (ReceivedUpload tar =
        sources()
            .fetch(S3Location.parse("s3://logs/night/mixed"), IgnoredFiles.NONE, 1 << 20)
            .orElseThrow()) {
      assertThatThrownBy(() -> tar.read(file -> Traces.read(RunSource.of(file))))
          .hasMessageContainingAll("b.json", "would be left out");
    }
  }

  @Test
  void aManifestOrAPatternSparesItsOtherFiles() throws Exception {
    Path run = Files.createDirectories(server.folder().resolve("logs/night/dumped"));
    Files.writeString(run.resolve("a.jsonl"), "{}\n");
    Files.write(run.resolve("core"), new byte[3 << 20]);
    Files.write(run.resolve(".DS_Store"), new byte[9]);
    try (var tar = Files.newOutputStream(run.resolveSibling("dumped.tar"))) {
      Traces.writeTar(RunSource.of(run), tar);
    }

    for (String form : List.of("dumped", "dumped.tar")) {
      assertThatThrownBy(() -> fetched(form)).hasMessageContaining("core: is not UTF-8 text");
      assertThat(fetched(form, "co*").warnings()).singleElement().asString().contains("unsealed");
    }
    Files.writeString(run.resolve("manifest.json"), "{\"processes\":{\"a\":1}}");
    assertThat(fetched("dumped").warnings()).isEmpty();
    assertThat(scratch).isEmptyDirectory();
  }

  private Trace fetched(String run, String... globs) throws Exception {
    S3Location location = S3Location.parse("s3://logs/night/" + run);
    try (ReceivedUpload tar =
        sources().fetch(location, new IgnoredFiles(List.of(globs)), 1 << 20).orElseThrow()) {
      return tar.read(file -> Traces.read(RunSource.of(file)));
    }
  }

  @Test
  void aLogThatStartsLateInAnotherFileIsFound() throws Exception {
    Path run = Files.createDirectories(server.folder().resolve("logs/night/late"));
    Files.writeString(run.resolve("a.jsonl"), "{}\n");
    Files.writeString(
        run.resolve("b.out"), "starting\n".repeat(200_000) + "{\"seq\":1,\"set\":{\"x\":1}}\n");

    try (ReceivedUpload tar =
        sources()
            .fetch(S3Location.parse("s3://logs/night/late"), IgnoredFiles.NONE, 4 << 20)
            .orElseThrow()) {
      assertThatThrownBy(() -> tar.read(file -> Traces.read(RunSource.of(file))))
          .hasMessageContainingAll("b.out", "would be left out");
    }
  }

  @Test
  void onlyTheAllowedFolderCanBeFetchedOrListed() throws Exception {
    assertThat(sources().fetch(S3Location.parse("s3://logs/night/absent"), IgnoredFiles.NONE, 100))
        .isEmpty();
    for (String other : List.of("s3://logs/nightly/run", "s3://logs", "s3://store/night/run")) {
      assertThatThrownBy(() -> sources().fetch(S3Location.parse(other), IgnoredFiles.NONE, 100))
          .isInstanceOf(SourceBuckets.NotAllowed.class);
      assertThatThrownBy(() -> sources().entries(S3Location.parse(other)))
          .isInstanceOf(SourceBuckets.NotAllowed.class);
    }
  }

  private SourceBuckets sources() throws IOException {
    return new SourceBuckets(
        Optional.of(service),
        List.of(S3Location.parse("s3://logs/night")),
        new ScratchFolder(scratch, 0));
  }

  private static S3Bucket open(String location) {
    return service.open(S3Location.parse(location));
  }

  private static List<String> keys(Bucket bucket) throws IOException {
    // This server lists its folders too.
    return bucket.list("").stream()
        .map(Bucket.ObjectInfo::key)
        .filter(key -> !key.isEmpty() && !key.endsWith("/"))
        .toList();
  }
}
