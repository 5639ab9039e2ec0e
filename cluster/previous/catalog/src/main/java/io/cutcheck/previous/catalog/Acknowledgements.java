package io.cutcheck.previous.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The repeated uploads and the pins of a run. A catalog that goes back in time sets every count and
 * clock back, so each of them has a random token, and one copy of a record is later than another if
 * it has seen the other's tokens.
 *
 * @param origin stands for the first upload, and is null while that is the only one. Copies with
 *     different origins are not ordered
 * @param tokens the latest first
 * @param tags for each tag that a repeated upload has set, the token of the last
 * @param batches the same for each batch that one has joined
 * @param times for each token in those two, the time of day in milliseconds, but always later than
 *     all that its record had before. It has a say only where the tokens can't tell
 * @param sources for each tag that a rebuild has taken from another first upload of these logs
 * @param merged the nonces of the last few such uploads, also if none of their values has stayed
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record Acknowledgements(
    Long origin,
    List<Long> tokens,
    Map<String, Long> tags,
    Map<String, Long> batches,
    Map<Long, Long> times,
    Map<String, TagSource> sources,
    List<Long> merged) {
  static final Acknowledgements FIRST = new Acknowledgements(null, null, null, null, null);

  /** A copy that is further behind counts as unknown, and is kept. */
  private static final int MOST_TOKENS = 64;

  /** Each costs an upload a token while the run is lost. */
  private static final int MOST_MERGED = 8;

  public Acknowledgements {
    tokens = tokens == null ? List.of() : tokens.stream().distinct().limit(MOST_TOKENS).toList();
    tags = tags == null ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(tags));
    batches = batches == null ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(batches));
    var used = new TreeMap<>(times == null ? Map.<Long, Long>of() : times);
    var setters = new HashSet<>(tags.values());
    setters.addAll(batches.values());
    used.keySet().retainAll(setters);
    times = Collections.unmodifiableMap(used);
    sources = sources == null ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(sources));
    merged = merged == null ? List.of() : merged.stream().distinct().limit(MOST_MERGED).toList();
  }

  Acknowledgements(
      Long origin,
      List<Long> tokens,
      Map<String, Long> tags,
      Map<String, Long> batches,
      Map<Long, Long> times) {
    this(origin, tokens, tags, batches, times, null, null);
  }

  Acknowledgements withOrigin(long other) {
    return new Acknowledgements(other, tokens, tags, batches, times, sources, merged);
  }

  boolean recallsAll() {
    return tokens.size() < MOST_TOKENS;
  }
}
