package io.cutcheck.cluster.s3;

import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.S3Location;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.bucket.Bucket;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Object;

/** One folder of an S3 bucket. Every failure of the service becomes {@link Unavailable}. */
public final class S3Bucket implements Bucket {
  /** A socket has no timeout for writing, so each attempt at a put has a deadline. */
  private static final Duration PUT_TIME = Duration.ofSeconds(15);

  private static final long LEAST_BYTES_A_SECOND = 1 << 20;

  private interface Request<T> {
    T send() throws IOException;
  }

  /** Takes a page of a listing, and says whether it wants the next. */
  private interface PageReader {
    boolean read(ListObjectsV2Response page) throws IOException;
  }

  private final S3Client client;
  private final S3Location folder;

  S3Bucket(S3Client client, S3Location folder) {
    this.client = client;
    this.folder = folder;
  }

  @Override
  public String location() {
    return folder.toString();
  }

  @Override
  public void put(String key, Path file, Blob content) throws IOException {
    // One pass ties the MD5, which the service checks, to the SHA-256, which the record has.
    MessageDigest md5 = md5();
    Sha256.copyChecked(file, content, new DigestOutputStream(OutputStream.nullOutputStream(), md5));
    put(key, RequestBody.fromFile(file), md5.digest(), content.bytes());
  }

  @Override
  public void put(String key, byte[] bytes) throws IOException {
    put(key, RequestBody.fromBytes(bytes), md5().digest(bytes), bytes.length);
  }

  private void put(String key, RequestBody body, byte[] md5, long bytes) throws IOException {
    Duration limit = PUT_TIME.plusSeconds(bytes / LEAST_BYTES_A_SECOND);
    call(
        "write",
        key,
        () ->
            client.putObject(
                put ->
                    put.bucket(folder.bucket())
                        .key(folder.prefix() + key)
                        .contentMD5(Base64.getEncoder().encodeToString(md5))
                        .overrideConfiguration(call -> call.apiCallAttemptTimeout(limit)),
                body));
  }

  @Override
  public <T> Optional<T> get(String key, ObjectReader<T> reader) throws IOException {
    return call(
        "read",
        key,
        () -> {
          try (var in =
              client.getObject(get -> get.bucket(folder.bucket()).key(folder.prefix() + key))) {
            T result = null;
            try {
              result = reader.read(in);
              return Optional.ofNullable(result);
            } finally {
              if (result == null) {
                in.abort(); // Closing would read all the rest.
              }
            }
          } catch (NoSuchKeyException absent) {
            return Optional.empty();
          }
        });
  }

  @Override
  public void list(String prefix, ObjectVisitor visitor) throws IOException {
    readPages(
        listing(prefix).build(),
        page -> {
          if (page.contents().stream()
              .anyMatch(object -> object.size() == null || object.lastModified() == null)) {
            throw noListing(prefix);
          }
          for (S3Object object : page.contents()) {
            visitor.visit(
                new ObjectInfo(relative(object.key()), object.size(), object.lastModified()));
          }
          return true;
        });
  }

  /**
   * The names of the objects directly inside this folder, and of its folders with a slash at the
   * end. At most so many.
   */
  public List<String> entries(int most) throws IOException {
    var names = new TreeSet<String>();
    readPages(
        listing("").delimiter("/").build(),
        page -> {
          keys(page).map(this::relative).filter(name -> !name.isEmpty()).forEach(names::add);
          return names.size() < most;
        });
    return names.stream().limit(most).toList();
  }

  private void readPages(ListObjectsV2Request first, PageReader reader) throws IOException {
    String prefix = relative(first.prefix());
    var tokens = new HashSet<String>();
    var previous = Set.<String>of();
    for (ListObjectsV2Request next = first; ; ) {
      ListObjectsV2Request request = next;
      ListObjectsV2Response page = call("list", prefix, () -> client.listObjectsV2(request));
      if (!answers(page, request)
          || page.contents().stream().map(S3Object::key).anyMatch(previous::contains)
          || page.isTruncated() && !tokens.add(page.nextContinuationToken())) {
        throw noListing(prefix);
      }
      if (!reader.read(page) || !page.isTruncated()) {
        return;
      }
      previous = keys(page).collect(Collectors.toSet());
      next = first.toBuilder().continuationToken(page.nextContinuationToken()).build();
    }
  }

  private Unavailable noListing(String prefix) {
    return new Unavailable(
        "can't list %s/%s: the answer is no listing, or that of something else"
            .formatted(folder, prefix));
  }

  /** A listing has no checksum, and the SDK makes an empty one of any other body, or of none. */
  private static boolean answers(ListObjectsV2Response page, ListObjectsV2Request request) {
    return page.isTruncated() != null
        && (!page.isTruncated() || page.nextContinuationToken() != null)
        && (page.prefix() == null || page.prefix().equals(request.prefix()))
        && keys(page).allMatch(key -> key != null && key.startsWith(request.prefix()));
  }

  private static Stream<String> keys(ListObjectsV2Response page) {
    return Stream.concat(
        page.contents().stream().map(S3Object::key),
        page.commonPrefixes().stream().map(common -> common.prefix()));
  }

  /** The paths of the wanted objects in this folder, at any depth. At most so many. */
  List<String> paths(Predicate<String> wanted, int most) throws IOException {
    var paths = new ArrayList<String>();
    readPages(
        listing("").build(),
        page -> {
          keys(page).map(this::relative).filter(wanted).forEach(paths::add);
          return paths.size() < most;
        });
    return paths.stream().limit(most).toList();
  }

  @Override
  public void delete(String key) throws IOException {
    call(
        "delete",
        key,
        () ->
            client.deleteObject(
                delete -> delete.bucket(folder.bucket()).key(folder.prefix() + key)));
  }

  private ListObjectsV2Request.Builder listing(String prefix) {
    return ListObjectsV2Request.builder().bucket(folder.bucket()).prefix(folder.prefix() + prefix);
  }

  private String relative(String key) {
    return key.substring(folder.prefix().length());
  }

  private <T> T call(String verb, String key, Request<T> request) throws IOException {
    try {
      return request.send();
    } catch (SdkException | UncheckedIOException e) {
      throw new Unavailable(
          "can't %s %s/%s: %.300s".formatted(verb, folder, key, e.getMessage()), e);
    }
  }

  private static MessageDigest md5() {
    try {
      return MessageDigest.getInstance("MD5");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
