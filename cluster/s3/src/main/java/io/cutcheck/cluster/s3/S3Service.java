package io.cutcheck.cluster.s3;

import io.cutcheck.cluster.common.S3Location;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** A connection to S3. Credentials and the region are found where AWS's own tools find them. */
public final class S3Service implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration SILENCE = Duration.ofSeconds(10);
  private static final int MOST_CONNECTIONS = 128;

  private final SdkHttpClient http =
      new RenewedHttpClient(
          () ->
              Apache5HttpClient.builder()
                  .connectionTimeout(CONNECT_TIMEOUT)
                  .socketTimeout(SILENCE)
                  .maxConnections(MOST_CONNECTIONS)
                  .build());
  private final S3Client client;

  /** {@code endpoint} is that of another service than AWS's, such as Ceph. */
  public S3Service(Optional<URI> endpoint) throws IOException {
    try {
      client = builder(endpoint).httpClient(http).build();
    } catch (SdkException e) {
      http.close();
      throw new IOException(
          "can't use S3. Set AWS_REGION, or give --store-endpoint: " + e.getMessage(), e);
    }
  }

  static S3ClientBuilder builder(Optional<URI> endpoint) {
    S3ClientBuilder builder =
        S3Client.builder()

            // Many services ignore or refuse the newer checksums. Content-MD5 works with all.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false));

    if (endpoint.isPresent()) {
      var region =
          new AwsRegionProviderChain(
              new SystemSettingsRegionProvider(),
              new AwsProfileRegionProvider(),
              () -> Region.US_EAST_1);
      builder.endpointOverride(endpoint.get()).forcePathStyle(true).region(region.getRegion());
    }
    return builder;
  }

  /** The objects inside that folder. */
  public S3Bucket open(S3Location folder) {
    return new S3Bucket(client, folder, MultipartPut.Sizes.USUAL);
  }

  @Override
  public void close() {
    client.close();
    http.close();
  }
}
