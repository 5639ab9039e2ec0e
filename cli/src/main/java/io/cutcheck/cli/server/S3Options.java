package io.cutcheck.cli.server;

import io.cutcheck.cli.options.HttpUrlConverter;
import io.cutcheck.cluster.common.S3Location;
import io.cutcheck.cluster.s3.S3Settings;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The flags with which a node uses S3. Credentials come from where AWS's own tools find them. */
final class S3Options {
  // Gains nodes that may all leave, and saves them 4 to 6% of their CPU and two fifths of their
  // traffic. Off because it needs an object store. Give it if machines come only for the night. See
  // journal/object-store.md.
  @Option(
      names = "--store",
      paramLabel = "s3://BUCKET[/PREFIX]",
      description = "Keep the runs there, and not on the nodes' disks. The same on every node.")
  private Optional<String> store = Optional.empty();

  // Saves clients the download and upload of logs that are in a bucket (not measured). Off because
  // clients then read that bucket with the nodes' rights. Give it for buckets that hold only logs.
  // See journal/bugs/source-bucket-is-believed.md.
  @Option(
      names = "--source-bucket",
      split = ",",
      paramLabel = "s3://BUCKET[/PREFIX]",
      description = "Let clients have runs fetched from there, as with `submit s3://...`.")
  private List<String> sources = List.of();

  @Option(
      names = "--store-endpoint",
      converter = HttpUrlConverter.class,
      paramLabel = "URL",
      description = "The service that has those buckets, if it is not AWS.")
  private Optional<URI> endpoint = Optional.empty();

  S3Settings settings() {
    return new S3Settings(
        store.map(S3Location::parse), sources.stream().map(S3Location::parse).toList(), endpoint);
  }
}
