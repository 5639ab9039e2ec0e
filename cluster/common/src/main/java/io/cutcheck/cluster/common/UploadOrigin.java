package io.cutcheck.cluster.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;

/**
 * Where a client has taken a run from. Its name does not tell: two shards may use one, and one run
 * may have two. Clients send it as three short hashes.
 *
 * @param sender the machine, and the folder that has the run. After a {@code _} follows the pattern
 *     that has led to it, unless that is all of this folder
 * @param place the run's path, with links followed, and without what only tells its form
 * @param path the one that the client was given, or empty. Two names for one such path are two
 *     runs, as from a harness that reuses its folder
 * @param name that which the upload came under, if it is stored as a member of another; or null
 */
public record UploadOrigin(String sender, String place, String path, String name) {
  private static final String RULE = "\\w{1,32}(\\.\\w{1,32}){1,2}";

  /** An upload of this name, without a body, says that its pattern matches no run. */
  public static final String EVERY_RUN = "*";

  public static UploadOrigin hashed(String sender, String place, String path) {
    return new UploadOrigin(hash(sender, 8), hash(place, 12), hash(path, 7), null);
  }

  /** As one parameter. A sender that is the one before it is left out, so that many fit a URL. */
  public static String join(List<UploadOrigin> origins) {
    var text = new StringJoiner("-");
    String before = null;
    for (UploadOrigin origin : origins) {
      text.add(origin.toString().substring(origin.sender.equals(before) ? before.length() : 0));
      before = origin.sender;
    }
    return text.toString();
  }

  /** The other way from {@link #join}. Each that can't be read is empty. */
  public static List<Optional<UploadOrigin>> split(String text) {
    var origins = new ArrayList<Optional<UploadOrigin>>();
    String before = "";
    for (String one : text.split("-")) {
      origins.add(parse(one.startsWith(".") ? before + one : one));
      before = origins.getLast().map(UploadOrigin::sender).orElse("");
    }
    return origins;
  }

  private static Optional<UploadOrigin> parse(String text) {
    return Optional.of(text)
        .filter(it -> it.matches(RULE))
        .map(it -> it.split("\\."))
        .map(parts -> new UploadOrigin(parts[0], parts[1], parts.length > 2 ? parts[2] : "", null));
  }

  /** A pattern that stands for a whole folder is given like that folder's sender. */
  public UploadOrigin foundBy(String pattern) {
    String hash = hash(pattern, 8);
    return hash.equals(folder())
        ? this
        : new UploadOrigin(folder() + "_" + hash, place, path, name);
  }

  public String folder() {
    return sender.split("_", 2)[0];
  }

  public String pattern() {
    return sender.substring(sender.indexOf('_') + 1);
  }

  public UploadOrigin alsoNamed(String run) {
    return new UploadOrigin(sender, place, path, run);
  }

  /** Whether this may be that run again, mended or packed. */
  public boolean repeats(UploadOrigin other) {
    return folder().equals(other.folder()) && place.equals(other.place);
  }

  private static String hash(String text, int digits) {
    return Sha256.of(text.getBytes(UTF_8)).hash().substring(0, digits);
  }

  @Override
  public String toString() {
    return String.join(".", sender, place, path);
  }
}
