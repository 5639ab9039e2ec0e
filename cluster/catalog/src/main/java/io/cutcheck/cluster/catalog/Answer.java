package io.cutcheck.cluster.catalog;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.common.Unavailable;

/**
 * What became of a request, on its way back.
 *
 * @param refused null if it was carried out
 */
public record Answer(JsonNode value, Refusal.Kind refused, String why) {
  private static final ClassValue<JavaType> TYPES =
      new ClassValue<>() {
        @Override
        protected JavaType computeValue(Class<?> request) {
          return CatalogCodec.MAPPER.constructType(request).findTypeParameters(Request.class)[0];
        }
      };

  public static Answer of(Object value) {
    return new Answer(CatalogCodec.MAPPER.valueToTree(value), null, null);
  }

  public static Answer refused(Refusal refusal) {
    return new Answer(null, refusal.kind(), refusal.getMessage());
  }

  /** The value, as the type that the request declares. */
  public <R> R to(Request<R> request) throws Unavailable {
    if (refused != null) {
      throw new Refusal(refused, why).toUnavailable();
    }
    JsonNode json = value == null ? CatalogCodec.MAPPER.nullNode() : value;
    return CatalogCodec.MAPPER.convertValue(json, TYPES.get(request.getClass()));
  }
}
