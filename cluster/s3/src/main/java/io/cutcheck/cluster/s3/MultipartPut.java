package io.cutcheck.cluster.s3;

import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Sha256;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.apache.commons.io.input.BoundedInputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.NoSuchUploadException;

/**
 * Sends a file in parts, since S3 takes at most 5 GB in one put. The service checks each part
 * against its MD5, and shows no object until the last step.
 */
record MultipartPut(S3Client client, String bucket, String key) {
  private static final Logger LOG = LoggerFactory.getLogger(MultipartPut.class);
  private static final int MOST_PARTS = 10_000;

  /** Files over {@code largestPutBytes} go in parts. S3 takes none under 5 MiB but the last. */
  record Sizes(long largestPutBytes, long partBytes) {
    static final Sizes USUAL = new Sizes(5_000_000_000L, 256 << 20);
  }

  private record Part(int number, long offset, long bytes, byte[] md5) {}

  /**
   * After a failure its parts are removed, if the service still answers.
   *
   * @return whether the answer shows that the object is made of exactly these parts
   */
  boolean send(Path file, Blob content, long partBytes) throws IOException {
    List<Part> parts =
        split(file, content, Math.max(partBytes, Math.ceilDiv(content.bytes(), MOST_PARTS)));
    String upload =
        client
            .createMultipartUpload(
                it -> it.bucket(bucket).key(key).overrideConfiguration(S3Bucket.PROMPTLY))
            .uploadId();
    if (upload == null) {
      throw SdkClientException.create("the answer does not begin an upload in parts");
    }
    boolean completed = false;
    try {
      List<CompletedPart> sent = parts.stream().map(part -> send(upload, file, part)).toList();
      String tag =
          client
              .completeMultipartUpload(
                  it ->
                      it.bucket(bucket)
                          .key(key)
                          .uploadId(upload)
                          .multipartUpload(all -> all.parts(sent))
                          .overrideConfiguration(S3Bucket.longEnoughFor(content.bytes())))
              .eTag();
      completed = S3Bucket.bare(tag).equals(tagOf(parts));
      return completed;
    } finally {
      if (!completed) {
        abort(upload);
      }
    }
  }

  /** One pass ties the MD5s, which the service checks, to the SHA-256, which the record has. */
  private static List<Part> split(Path file, Blob content, long partBytes) throws IOException {
    var parts = new ArrayList<Part>();
    MessageDigest whole = Sha256.newDigest();
    try (var in = new DigestInputStream(Files.newInputStream(file), whole)) {
      for (long offset = 0; offset < content.bytes(); offset += partBytes) {
        long bytes = Math.min(partBytes, content.bytes() - offset);
        MessageDigest md5 = S3Bucket.md5();
        limited(in, bytes).transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), md5));
        parts.add(new Part(parts.size() + 1, offset, bytes, md5.digest()));
      }
    }
    if (!Sha256.finish(whole, content.bytes()).equals(content)) {
      throw new IOException(file + " was damaged while it was being sent");
    }
    return parts;
  }

  private CompletedPart send(String upload, Path file, Part part) {
    ContentStreamProvider bytes =
        ContentStreamProvider.fromInputStreamSupplier(() -> open(file, part));
    String tag =
        client
            .uploadPart(
                it ->
                    it.bucket(bucket)
                        .key(key)
                        .uploadId(upload)
                        .partNumber(part.number)
                        .contentMD5(Base64.getEncoder().encodeToString(part.md5))
                        .overrideConfiguration(S3Bucket.longEnoughFor(part.bytes)),
                RequestBody.fromContentProvider(bytes, part.bytes, "application/octet-stream"))
            .eTag();
    return CompletedPart.builder().partNumber(part.number).eTag(tag).build();
  }

  private static InputStream open(Path file, Part part) {
    try {
      return limited(
          Channels.newInputStream(FileChannel.open(file).position(part.offset)), part.bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static InputStream limited(InputStream in, long bytes) throws IOException {
    return BoundedInputStream.builder().setInputStream(in).setMaxCount(bytes).get();
  }

  /** What S3 calls an object of these parts, unless it encrypts it. */
  private static String tagOf(List<Part> parts) {
    MessageDigest md5 = S3Bucket.md5();
    parts.forEach(part -> md5.update(part.md5));
    return HexFormat.of().formatHex(md5.digest()) + "-" + parts.size();
  }

  /** It leaves an object alone that was completed. */
  void abort(String upload) {
    try {
      client.abortMultipartUpload(
          it ->
              it.bucket(bucket).key(key).uploadId(upload).overrideConfiguration(S3Bucket.PROMPTLY));
    } catch (NoSuchUploadException ended) {
      LOG.debug("the upload of {} has ended already", key, ended);
    } catch (SdkException e) {
      LOG.warn("the parts of {} stay in the bucket for now: {}", key, e.getMessage());
    }
  }
}
