package io.cutcheck.previous.store.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.store.RecordCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of the bucket's owner. It is one object, which is written again and again, so a put that
 * takes effect late can bring an earlier name back. Each name is therefore first claimed under a
 * key of its own, with a number above all others, and one that has been outbid is not believed. A
 * name that was never claimed is an older version's, and is.
 */
record OwnerName(BucketLayout layout) {
  /** Stands for an owner of whom nothing but runs is left. */
  private static final String UNKNOWN = "unknown";

  private static final Pattern CLAIM =
      Pattern.compile(BucketLayout.OWNERS + "([0-9]{10})-((?:[0-9a-f]{2})+)");

  private record Claim(long number, String name) {}

  /** What the object says, which may be out of date. */
  Optional<String> written() throws IOException {
    return layout.read(BucketLayout.CATALOG, String.class);
  }

  /** Empty if there is no sign that any other catalog than this one has used the bucket. */
  Optional<String> resolve(Optional<String> written, String self) throws IOException {
    return resolve(claims(), written, self);
  }

  private Optional<String> resolve(List<Claim> claims, Optional<String> written, String self)
      throws IOException {
    if (claims.isEmpty()) {
      return written.isPresent() ? written : formerUser(self);
    }
    long claimed = written.map(name -> highest(claims, name::equals)).orElse(0L);
    return written.isPresent() && (claimed == 0 || claimed == claims.getLast().number())
        ? written
        : Optional.of(claims.getLast().name());
  }

  /**
   * Fails if a rival is doing the same, or has done so since the caller looked.
   *
   * @param self this catalog's id
   * @param yields says whether an owner's name is one that the caller has decided to replace
   */
  void claim(String name, String self, Predicate<String> yields) throws IOException {
    List<Claim> claims = claims();
    Optional<String> written = written();
    if (resolve(claims, written, self).filter(yields.negate()).isPresent()) {
      throw contested();
    }
    long number = highest(claims, _ -> true);
    layout.bucket().put(BucketLayout.OUTBID + number, RecordCodec.encode(name));
    if (written.orElse(null) instanceof String old
        && !old.equals(name)
        && highest(claims, old::equals) == 0) {
      put(++number, old);
    }
    put(++number, name);
    if (highest(claims(), other -> !other.equals(name)) >= number) {
      throw contested();
    }
    write(name);
  }

  /** The number of the latest claim. */
  long latest() throws IOException {
    return highest(claims(), _ -> true);
  }

  /** Whether anybody has begun to claim the bucket since that one. */
  boolean isOutbid(long number) throws IOException {
    return layout.read(BucketLayout.OUTBID + number, String.class).isPresent();
  }

  private Unavailable contested() {
    return new Unavailable("another cluster is claiming " + layout.bucket().location() + " too");
  }

  void write(String name) throws IOException {
    layout.bucket().put(BucketLayout.CATALOG, RecordCodec.encode(name));
  }

  private Optional<String> formerUser(String self) throws IOException {
    List<String> users =
        layout.checkedList(BucketLayout.HEARTBEATS).stream()
            .sorted(Comparator.comparing(Bucket.ObjectInfo::modified))
            .map(object -> object.key().substring(BucketLayout.HEARTBEATS.length()))
            .filter(id -> !id.isEmpty())
            .toList();
    if (!users.isEmpty()) {
      return Optional.of(users.getLast()).filter(id -> !id.equals(self));
    }
    var runs = new ArrayList<String>();
    layout.forEachRun((run, _) -> runs.add(run));
    return runs.isEmpty() ? Optional.empty() : Optional.of(UNKNOWN);
  }

  private void put(long number, String name) throws IOException {
    String key =
        "%s%010d-%s"
            .formatted(BucketLayout.OWNERS, number, HexFormat.of().formatHex(name.getBytes(UTF_8)));
    layout.bucket().put(key, RecordCodec.encode(name));
  }

  /** The lowest first. */
  private List<Claim> claims() throws IOException {
    return layout.checkedList(BucketLayout.OWNERS).stream()
        .map(Bucket.ObjectInfo::key)
        .sorted()
        .map(CLAIM::matcher)
        .filter(Matcher::matches)
        .map(
            key ->
                new Claim(
                    Long.parseLong(key.group(1)),
                    new String(HexFormat.of().parseHex(key.group(2)), UTF_8)))
        .toList();
  }

  /** Zero if there is none. */
  private static long highest(List<Claim> claims, Predicate<String> names) {
    return claims.stream()
        .filter(claim -> names.test(claim.name()))
        .mapToLong(Claim::number)
        .max()
        .orElse(0);
  }
}
