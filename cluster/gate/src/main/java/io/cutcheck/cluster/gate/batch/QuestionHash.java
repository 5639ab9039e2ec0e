package io.cutcheck.cluster.gate.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.query.Question;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;

/** What makes two questions of one name the same. Nights and mutes store it, so it can't change. */
public final class QuestionHash {
  private QuestionHash() {}

  /** A hash of its expanded query, its expectation, and its {@code unset} and {@code skew}. */
  public static String of(Question question) {
    var unset = new TreeMap<String, String>();
    question.unset().forEach((name, type) -> unset.put(name, type.value() + "/" + type.key()));
    List<Object> all =
        List.of(
            question.query().text(), question.expect().word(), unset, question.skew().toString());
    String json = new String(CatalogCodec.write(all), UTF_8);
    return UUID.nameUUIDFromBytes(json.getBytes(UTF_8)).toString().replace("-", "");
  }
}
