package io.cutcheck.cluster.s3;

import com.fasterxml.jackson.databind.ObjectReader;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Bucket;
import io.cutcheck.cluster.common.S3Location;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteObjectResponse;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.services.s3.model.ServerSideEncryption;
import software.amazon.awssdk.services.s3.model.StorageClass;

/** One folder of an S3 bucket. Every failure of the service becomes {@link Unavailable}. */
public final class S3Bucket implements Bucket {
  /** A socket has no timeout for writing, so each attempt at a put has a deadline. */
  private static final Duration PUT_TIME = Duration.ofSeconds(15);

  private static final long LEAST_BYTES_A_SECOND = 1 << 20;
  private static final int NO_CONTENT = 204;
  private static final int BAD_REQUEST = 400;
  private static final int FORBIDDEN = 403;
  private static final int PRECONDITION_FAILED = 412;
  private static final int NOT_IMPLEMENTED = 501;

  /** For an answer's head, and for all of a listing's page. */
  static final Consumer<AwsRequestOverrideConfiguration.Builder> PROMPTLY =
      call -> call.apiCallAttemptTimeout(Duration.ofSeconds(60));

  private static final Consumer<AwsRequestOverrideConfiguration.Builder> AS_STORED =
      PROMPTLY.andThen(call -> call.putHeader("Accept-Encoding", "gzip"));

  /** What a listing says of an object. The ETag may be empty, and the size null. */
  record Listed(String tag, Long bytes) {
    static final Listed NOTHING = new Listed("", null);

    Listed(S3Object object) {
      this(bare(object.eTag()), object.size());
    }
  }

  /**
   * An answer's MD5, size and ETag, whether its encryption lets that be an MD5, and whether it
   * could be decoded.
   */
  private record Digested(String md5, long bytes, String tag, boolean plain, boolean decoded) {
    boolean hasBytesOf(Digested other) {
      return md5.equals(other.md5)
          && bytes == other.bytes
          && tag.equals(other.tag)
          && plain == other.plain;
    }

    boolean contradicts(Listed listed) {
      List<String> tags = List.of(tag, listed.tag());
      return listed.bytes() != null && listed.bytes() != bytes
          || tags.stream().allMatch(t -> t.matches("[0-9a-f]{32}-[0-9]+"))
              && !tag.equals(listed.tag())
          || plain && tags.stream().anyMatch(t -> t.matches("[0-9a-f]{32}") && !t.equals(md5));
    }
  }

  private interface AnswerReader<T> {
    T read(GetObjectResponse head, SteadyStream body) throws IOException;
  }

  private interface Request<T> {
    T send() throws IOException;
  }

  /** Takes a page of a listing, and says whether it wants the next. */
  private interface PageReader {
    boolean read(ListObjectsV2Response page) throws IOException;
  }

  private final S3Client client;
  private final S3Location folder;
  private final MultipartPut.Sizes sizes;
  private volatile boolean takesConditions = true;

  S3Bucket(S3Client client, S3Location folder, MultipartPut.Sizes sizes) {
    this.client = client;
    this.sizes = sizes;
    this.folder = folder;
  }

  @Override
  public String location() {
    return folder.toString();
  }

  @Override
  public void put(String key, Path file, Blob content) throws IOException {
    if (content.bytes() > sizes.largestPutBytes()) {
      putInParts(key, file, content);
      return;
    }
    // One pass ties the MD5, which the service checks, to the SHA-256, which the record has.
    MessageDigest md5 = md5();
    Sha256.copyChecked(file, content, new DigestOutputStream(OutputStream.nullOutputStream(), md5));
    put(key, RequestBody.fromFile(file), md5.digest(), content.bytes(), null);
  }

  private void putInParts(String key, Path file, Blob content) throws IOException {
    if (!call(
            "write", key, () -> parts(folder.prefix() + key).send(file, content, sizes.partBytes()))
        && get(key, in -> Sha256.copy(in, OutputStream.nullOutputStream(), Long.MAX_VALUE))
            .filter(content::equals)
            .isEmpty()) {
      throw unconfirmed("write", key);
    }
  }

  private MultipartPut parts(String wholeKey) {
    return new MultipartPut(client, folder.bucket(), wholeKey);
  }

  /** It takes one page of them, and leaves the rest for the next time. */
  @Override
  public void abortPutsBefore(String prefix, Instant begun) throws IOException {
    String whole = folder.prefix() + prefix;
    ListMultipartUploadsResponse page =
        call(
            "list the unfinished uploads in",
            prefix,
            () ->
                client.listMultipartUploads(
                    list ->
                        list.bucket(folder.bucket())
                            .prefix(whole)
                            .overrideConfiguration(PROMPTLY)));
    for (MultipartUpload upload : page.uploads()) {
      if (upload.key() instanceof String key
          && key.startsWith(whole)
          && upload.initiated() instanceof Instant since
          && since.isBefore(begun)) {
        parts(key).abort(upload.uploadId());
      }
    }
  }

  static Consumer<AwsRequestOverrideConfiguration.Builder> longEnoughFor(long bytes) {
    return call -> call.apiCallAttemptTimeout(PUT_TIME.plusSeconds(bytes / LEAST_BYTES_A_SECOND));
  }

  @Override
  public void put(String key, byte[] bytes) throws IOException {
    put(key, RequestBody.fromBytes(bytes), md5().digest(bytes), bytes.length, null);
  }

  @Override
  public boolean putIfAbsent(String key, byte[] bytes) throws IOException {
    try {
      String condition = takesConditions ? "*" : null;
      put(key, RequestBody.fromBytes(bytes), md5().digest(bytes), bytes.length, condition);
      return true;
    } catch (Unavailable e) {
      if (statusOf(e) == PRECONDITION_FAILED) {
        return false;
      }
      if (statusOf(e) != NOT_IMPLEMENTED) {
        throw e;
      }
    }
    put(key, bytes);
    takesConditions = false;
    return true;
  }

  /** Zero if the service did not answer. */
  private static int statusOf(Unavailable failure) {
    return failure.getCause() instanceof S3Exception answer ? answer.statusCode() : 0;
  }

  private void put(String key, RequestBody body, byte[] md5, long bytes, String ifNoneMatch)
      throws IOException {

    PutObjectResponse answer =
        call(
            "write",
            key,
            () ->
                client.putObject(
                    put ->
                        put.bucket(folder.bucket())
                            .key(folder.prefix() + key)
                            .ifNoneMatch(ifNoneMatch)
                            .contentMD5(Base64.getEncoder().encodeToString(md5))
                            .overrideConfiguration(longEnoughFor(bytes)),
                    body));
    // The SDK takes any 200 for success, also one with an error document or a gateway's page.
    String tag = bare(answer.eTag());
    boolean confirmed =
        tag.equals(HexFormat.of().formatHex(md5)) || !tag.isEmpty() && confirmsEncryption(answer);
    if (!confirmed && !readsBack(key, md5)) {
      throw unconfirmed("write", key);
    }
  }

  private boolean readsBack(String key, byte[] md5) throws IOException {
    MessageDigest read = md5();
    return get(
                key,
                in -> in.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), read)))
            .isPresent()
        && MessageDigest.isEqual(md5, read.digest());
  }

  /** An encrypted object's ETag need not be its MD5. Only the service sends that header. */
  private static boolean confirmsEncryption(PutObjectResponse answer) {
    return answer.serverSideEncryptionAsString() != null
        && answer.sdkHttpResponse().matchingHeaders("Content-Length").equals(List.of("0"));
  }

  private Unavailable unconfirmed(String verb, String key) {
    return new Unavailable(
        "can't %s %s/%s: the answer does not confirm it".formatted(verb, folder, key));
  }

  @Override
  public <T> Optional<T> get(String key, ObjectReader<T> reader) throws IOException {
    return download(key, PROMPTLY, (_, in) -> reader.read(in));
  }

  /** A service may ignore the range, and then sends the whole object. */
  @Override
  public <T> Optional<T> get(String key, long offset, long bytes, ObjectReader<T> reader)
      throws IOException {
    String range = "bytes=" + offset + "-" + (offset + bytes - 1);
    return download(
        key,
        PROMPTLY.andThen(call -> call.putHeader("Range", range)),
        (head, in) -> {
          in.readNBytes(head.contentRange() == null ? Math.toIntExact(offset) : 0);
          return reader.read(in);
        });
  }

  /**
   * Reads an object whose hash nobody has recorded. Its ETag vouches for the bytes if it is their
   * MD5, as for most objects that were put in one piece. Any other object is read twice, and must
   * have the size and the ETag that were listed.
   */
  <T extends Closeable> Optional<T> getChecked(String key, Listed listed, ObjectReader<T> reader)
      throws IOException {
    var taken = new AtomicReference<T>();
    boolean sound = false;
    try {
      Optional<Digested> first = digested(key, in -> taken.getAndSet(reader.read(in)));
      sound =
          first.isEmpty()
              ? listed.equals(Listed.NOTHING)
              : first.get().md5().equals(listed.tag())
                  || !first.get().contradicts(listed)
                      && digested(key, _ -> null).filter(first.get()::hasBytesOf).isPresent();
      if (!sound) {
        throw new Unavailable(
            "%s/%s fails its checksum, or has changed while it was read".formatted(folder, key));
      }
      if (first.isPresent() && !first.get().decoded()) {
        throw new ContentEncoding.Undecodable(key, null);
      }
      return Optional.ofNullable(taken.get());
    } finally {
      if (!sound && taken.get() != null) {
        taken.get().close();
      }
    }
  }

  /** Not every request asks for gzip, since a proxy might then compress what is stored plain. */
  private Optional<Digested> digested(String key, ObjectReader<?> reader) throws IOException {
    var transcoded = new AtomicBoolean();
    Optional<Digested> plain =
        download(
            key,
            PROMPTLY,
            (head, in) -> {
              transcoded.set(ContentEncoding.wasDecoded(head));
              return transcoded.get() ? null : digest(key, head, in, reader);
            });
    return transcoded.get()
        ? download(key, AS_STORED, (head, in) -> digest(key, head, in, reader))
        : plain;
  }

  private static Digested digest(
      String key, GetObjectResponse head, SteadyStream in, ObjectReader<?> reader)
      throws IOException {
    var all = new DigestInputStream(in, md5());
    boolean decoded = true;
    try (InputStream content = ContentEncoding.decoded(key, head, all)) {
      reader.read(content);
    } catch (ContentEncoding.Undecodable e) {
      in.requireUnbroken();
      decoded = false;
    }
    all.transferTo(OutputStream.nullOutputStream());
    boolean plain =
        head.sseCustomerAlgorithm() == null
            && head.storageClass() != StorageClass.EXPRESS_ONEZONE
            && (head.serverSideEncryptionAsString() == null
                || head.serverSideEncryption() == ServerSideEncryption.AES256);
    String md5 = HexFormat.of().formatHex(all.getMessageDigest().digest());
    return new Digested(md5, in.bytesRead(), bare(head.eTag()), plain, decoded);
  }

  /**
   * Nothing if there is no such object, or it can't be listed: directory buckets list only folders.
   */
  Listed listed(String key) throws IOException {
    var found = new AtomicReference<>(Listed.NOTHING);
    try {
      readPages(
          listing(key).maxKeys(1).build(),
          page -> {
            page.contents().stream()
                .filter(object -> relative(object.key()).equals(key))
                .forEach(object -> found.set(new Listed(object)));
            return false;
          });
    } catch (Unavailable e) {
      if (statusOf(e) != FORBIDDEN && statusOf(e) != BAD_REQUEST) {
        throw e;
      }
    }
    return found.get();
  }

  static String bare(String etag) {
    return etag == null ? "" : etag.replace("\"", "").toLowerCase(Locale.ROOT);
  }

  private <T> Optional<T> download(
      String key, Consumer<AwsRequestOverrideConfiguration.Builder> options, AnswerReader<T> reader)
      throws IOException {
    return call(
        "read",
        key,
        () -> {
          try (var in =
              client.getObject(
                  get ->
                      get.bucket(folder.bucket())
                          .key(folder.prefix() + key)
                          .overrideConfiguration(options))) {
            T result = null;
            try {
              result = reader.read(in.response(), new SteadyStream(in, System::nanoTime));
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

  /**
   * The paths of the objects in this folder, at any depth, as they are listed. It stops soon after
   * so many.
   */
  SortedMap<String, Listed> paths(int most) throws IOException {
    var paths = new TreeMap<String, Listed>();
    readPages(
        listing("").build(),
        page -> {
          page.contents().forEach(object -> paths.put(relative(object.key()), new Listed(object)));
          return paths.size() < most;
        });
    return paths;
  }

  @Override
  public void delete(String key) throws IOException {
    DeleteObjectResponse answer =
        call(
            "delete",
            key,
            () ->
                client.deleteObject(
                    delete ->
                        delete
                            .bucket(folder.bucket())
                            .key(folder.prefix() + key)
                            .overrideConfiguration(PROMPTLY)));
    // A few services answer 200, under which there may also be an error.
    if (answer.sdkHttpResponse().statusCode() != NO_CONTENT && exists(key)) {
      throw unconfirmed("delete", key);
    }
  }

  private boolean exists(String key) throws IOException {
    var found = new AtomicBoolean();
    get(
        key,
        _ -> {
          found.set(true);
          return null;
        });
    return found.get();
  }

  private ListObjectsV2Request.Builder listing(String prefix) {
    return ListObjectsV2Request.builder()
        .bucket(folder.bucket())
        .prefix(folder.prefix() + prefix)
        .encodingType(EncodingType.URL) // XML can't carry every key.
        .overrideConfiguration(PROMPTLY);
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

  static MessageDigest md5() {
    try {
      return MessageDigest.getInstance("MD5");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
