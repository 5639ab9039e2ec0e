package io.cutcheck.cluster.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;

/**
 * Where a client has taken a run from. Its name does not tell: two shards may use one, and one run
 * may have two. Clients send it as two short hashes.
 *
 * @param sender the machine
 * @param place the run's path, with links followed, and without what only tells its form
 * @param name the run's other one, or null: that which the upload came under if it is stored as a
 *     member, or that member's if the upload may not be renamed
 */
public record UploadOrigin(String sender, String place, String name) {
  public static final String RULE = "\\w{1,32}\\.\\w{1,32}";

  public static UploadOrigin hashed(String sender, String place) {
    return new UploadOrigin(hash(sender, 8), hash(place, 12), null);
  }

  /** The other way from {@link #toString}. */
  public static Optional<UploadOrigin> parse(String text) {
    return Optional.of(text)
        .filter(it -> it.matches(RULE))
        .map(it -> it.split("\\."))
        .map(parts -> new UploadOrigin(parts[0], parts[1], null));
  }

  public UploadOrigin alsoNamed(String run) {
    return new UploadOrigin(sender, place, run);
  }

  /** Whether this may be that run again, mended or packed. */
  public boolean repeats(UploadOrigin other) {
    return sender.equals(other.sender) && place.equals(other.place);
  }

  private static String hash(String text, int digits) {
    return Sha256.of(text.getBytes(UTF_8)).hash().substring(0, digits);
  }

  @Override
  public String toString() {
    return String.join(".", sender, place);
  }
}
