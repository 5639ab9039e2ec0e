package io.cutcheck.cluster.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Bucket;
import io.cutcheck.cluster.common.FreePorts;
import io.cutcheck.cluster.common.S3Location;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.testkit.TestS3;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.SdkRequest;
import software.amazon.awssdk.core.SdkResponse;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.utils.FunctionalUtils;

/** Large files on a real S3 server, in parts of the least size. */
class MultipartPutTest {
  private static final int PART_BYTES = 5 << 20;
  private static final String KEY = "runs/r/large";

  @TempDir private static Path home;
  private static TestS3 server;
  private static S3Client client;

  @TempDir private Path scratch;
  private byte[] bytes;
  private Path file;

  @BeforeAll
  static void start() throws IOException {
    server = TestS3.start(Path.of("../.."), home, FreePorts.freeBlock(1));
    client = client(new ExecutionInterceptor() {});
  }

  @AfterAll
  static void stop() {
    client.close();
    server.close();
  }

  @BeforeEach
  void writeFile() throws IOException {
    bytes = new byte[2 * PART_BYTES + 1234];
    new Random(1).nextBytes(bytes);
    file = Files.write(scratch.resolve("file"), bytes);
  }

  @Test
  void aFileOverTheLargestPutGoesInPartsAndComesBackWhole() throws IOException {
    var sizes = new CopyOnWriteArrayList<Long>();
    var counting =
        new ExecutionInterceptor() {
          @Override
          public void beforeTransmission(Context.BeforeTransmission call, ExecutionAttributes all) {
            if (call.httpRequest().method() == SdkHttpMethod.PUT) {
              sizes.add(call.requestBody().orElseThrow().optionalContentLength().orElseThrow());
            }
          }
        };
    try (S3Client counted = client(counting)) {
      S3Bucket bucket = open(counted, "whole");
      bucket.put(KEY, file, Sha256.of(bytes));

      assertThat(sizes).containsExactly((long) PART_BYTES, (long) PART_BYTES, 1234L);
      assertThat(bucket.get(KEY, InputStream::readAllBytes)).contains(bytes);
      assertThat(bucket.list(KEY))
          .extracting(Bucket.ObjectInfo::bytes)
          .containsExactly((long) bytes.length);
      assertThat(unfinished("whole")).isEmpty();
    }
  }

  @Test
  void aFileThatHasChangedSinceItWasHashedIsNotSent() {
    bytes[PART_BYTES] ^= 1;

    assertThatThrownBy(() -> open(client, "changed").put(KEY, file, Sha256.of(bytes)))
        .hasMessageContaining("damaged");
    assertThat(unfinished("changed")).isEmpty();
  }

  @Test
  void aPartThatChangesBeforeItIsSentLeavesNoObjectAndNoParts() throws IOException {
    Blob content = Sha256.of(bytes);
    bytes[PART_BYTES + 1] ^= 1;
    var damaging =
        new ExecutionInterceptor() {
          @Override
          public void afterExecution(Context.AfterExecution call, ExecutionAttributes all) {
            FunctionalUtils.invokeSafely(() -> Files.write(file, bytes));
          }
        };
    try (S3Client spoilt = client(damaging)) {
      S3Bucket bucket = open(spoilt, "spoilt");

      assertThatThrownBy(() -> bucket.put(KEY, file, content)).isInstanceOf(Unavailable.class);
      assertThat(bucket.list("")).isEmpty();
      assertThat(unfinished("spoilt")).isEmpty();
    }
  }

  /** An encrypted object has another ETag too. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anObjectWithAnotherTagCountsOnlyIfItReadsBack(boolean whole) throws IOException {
    var misleading =
        new ExecutionInterceptor() {
          @Override
          public SdkRequest modifyRequest(Context.ModifyRequest call, ExecutionAttributes all) {
            return !whole && call.request() instanceof CompleteMultipartUploadRequest last
                ? last.toBuilder()
                    .multipartUpload(it -> it.parts(last.multipartUpload().parts().subList(0, 2)))
                    .build()
                : call.request();
          }

          @Override
          public SdkResponse modifyResponse(Context.ModifyResponse call, ExecutionAttributes all) {
            return call.response() instanceof CompleteMultipartUploadResponse last
                ? last.toBuilder().eTag("other").build()
                : call.response();
          }
        };
    try (S3Client misled = client(misleading)) {
      S3Bucket bucket = open(misled, "tag-" + whole);
      if (whole) {
        bucket.put(KEY, file, Sha256.of(bytes));
        assertThat(bucket.get(KEY, InputStream::readAllBytes)).contains(bytes);
      } else {
        assertThatThrownBy(() -> bucket.put(KEY, file, Sha256.of(bytes)))
            .hasMessageContaining("does not confirm");
      }
    }
  }

  @Test
  void theOldPartsThatADeadNodeLeftAreAbortedAndNobodyElses() throws IOException {
    for (String folder : List.of("dead", "deadly")) {
      client.createMultipartUpload(it -> it.bucket("store").key(folder + "/" + KEY));
    }
    S3Bucket bucket = open(client, "dead");

    bucket.abortPutsBefore("runs/", Instant.now().minusSeconds(3600));
    assertThat(unfinished("dead")).hasSize(1);
    bucket.abortPutsBefore("runs/", Instant.now().plusSeconds(3600));
    assertThat(unfinished("dead")).isEmpty();
    assertThat(unfinished("deadly")).hasSize(1);
  }

  private static List<MultipartUpload> unfinished(String folder) {
    return client.listMultipartUploads(it -> it.bucket("store").prefix(folder + "/")).uploads();
  }

  private static S3Bucket open(S3Client through, String folder) {
    var sizes = new MultipartPut.Sizes(PART_BYTES, PART_BYTES);
    return new S3Bucket(through, S3Location.parse("s3://store/" + folder), sizes);
  }

  private static S3Client client(ExecutionInterceptor interceptor) {
    return S3Service.builder(Optional.of(server.endpoint()))
        .httpClientBuilder(Apache5HttpClient.builder())
        .overrideConfiguration(it -> it.addExecutionInterceptor(interceptor))
        .build();
  }
}
