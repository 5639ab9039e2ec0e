package io.cutcheck.cluster.catalog.run;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.call.Setting;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** The tags of a run, or those that one batch has given it. */
public record Tags(SortedMap<String, Setting<String>> settings) {
  public static final Tags NONE = new Tags(new TreeMap<>());

  private static final int MOST_TAGS = 100;
  private static final int MOST_BYTES = 128 << 10;

  /** Tags that no call has set. */
  public static Tags of(Map<String, String> values) {
    var settings = new TreeMap<String, Setting<String>>();
    values.forEach((key, value) -> settings.put(key, Setting.initially(value)));
    return new Tags(settings);
  }

  public SortedMap<String, String> values() {
    var values = new TreeMap<String, String>();
    settings.forEach((key, setting) -> values.put(key, setting.value()));
    return values;
  }

  /**
   * With an upload's tags. Those of its manifest, or of a call without a position, only fill in
   * missing keys.
   */
  public Tags with(Transaction tx, Call call, RunUpload upload) {
    var all = new TreeMap<>(settings);
    upload
        .tags()
        .forEach(
            (key, value) -> {
              Setting<String> old = all.getOrDefault(key, Setting.initially(null));
              if (!call.undated() || old.value() == null || old.value().equals(value)) {
                all.put(key, old.add(tx, call, value, "the tag " + key + " of " + upload.run()));
              }
            });
    upload.manifestTags().forEach((key, value) -> all.putIfAbsent(key, Setting.initially(value)));
    return new Tags(all);
  }

  /** Why they may not take the place of those. */
  public Optional<String> limitPassed(String run, Tags old) {
    if (settings.size() > Math.max(MOST_TAGS, old.settings.size())) {
      return Optional.of(run + " has " + MOST_TAGS + " tags already");
    }
    return bytes() > Math.max(MOST_BYTES, old.bytes())
        ? Optional.of(
            "the tags of %s would take more than %d bytes; send fewer or shorter ones"
                .formatted(run, MOST_BYTES))
        : Optional.empty();
  }

  private int bytes() {
    return CatalogCodec.write(values()).length;
  }
}
