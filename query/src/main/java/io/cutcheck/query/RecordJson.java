package io.cutcheck.query;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutcheck.query.JsonForm.Inline;
import io.cutcheck.query.JsonForm.Key;
import io.cutcheck.query.JsonForm.Tagged;
import io.cutcheck.query.JsonForm.Tuple;
import java.io.IOException;
import java.lang.invoke.MethodType;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Writes a public record as a JSON object, and reads it back. The keys are the components' names in
 * snake case. An empty optional has no key, a missing list is empty, and unknown keys are ignored.
 * Jackson's data binding would do the same, but takes longer to start than a small check takes.
 */
public final class RecordJson {
  private static final Pattern WORD_START = Pattern.compile("(?<=[a-z])(?=[A-Z])");

  /**
   * One component of a record.
   *
   * @param inlinePrefix null unless it is {@link Inline}
   */
  private record Component(String key, String inlinePrefix, Type type, Method accessor) {
    static Component of(RecordComponent it) {
      Key key = it.getAnnotation(Key.class);
      Inline inline = it.getAnnotation(Inline.class);
      return new Component(
          key != null ? key.value() : snakeCase(it.getName()),
          inline != null ? inline.value() : null,
          it.getGenericType(),
          it.getAccessor());
    }
  }

  /** A proof may have a hundred thousand records, and looking into a class takes microseconds. */
  private static final Map<Class<?>, List<Component>> COMPONENTS = new ConcurrentHashMap<>();

  private static final Map<String, String> SNAKE_CASES = new ConcurrentHashMap<>();

  private RecordJson() {}

  public static void write(Record record, JsonGenerator json) throws IOException {
    json.writeStartObject();
    writeKeys(record, "", json);
    json.writeEndObject();
  }

  private static void writeKeys(Object record, String prefix, JsonGenerator json)
      throws IOException {
    for (Component component : componentsOf(record.getClass())) {
      Object value = valueOf(component, record);
      if (value != null && component.inlinePrefix != null) {
        writeKeys(value, component.inlinePrefix, json);
      } else if (value != null) {
        json.writeFieldName(prefix + component.key);
        boolean isOptional =
            component.type instanceof ParameterizedType it && it.getRawType() == Optional.class;
        writeValue(value, isOptional ? elementOf(component.type) : component.type, json);
      }
    }
  }

  /** Null for an empty optional. */
  private static Object valueOf(Component component, Object record) {
    try {
      return switch (component.accessor.invoke(record)) {
        case Optional<?> optional -> optional.orElse(null);
        case OptionalInt optional -> optional.isPresent() ? optional.getAsInt() : null;
        case null -> null;
        case Object value -> value;
      };
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void writeValue(Object value, Type type, JsonGenerator json) throws IOException {
    switch (value) {
      case String text -> json.writeString(text);
      case Boolean truth -> json.writeBoolean(truth);
      case BigDecimal number -> json.writeNumber(number.toPlainString());
      case Number number -> json.writeNumber(number.longValue());
      case Enum<?> constant -> json.writeString(constant.name().toLowerCase(Locale.ROOT));
      case int[] numbers -> json.writeArray(numbers, 0, numbers.length);
      case long[] numbers -> json.writeArray(numbers, 0, numbers.length);
      case Json self -> self.write(json);
      case List<?> items -> {
        json.writeStartArray();
        for (Object item : items) {
          writeValue(item, elementOf(type), json);
        }
        json.writeEndArray();
      }
      case Record tuple when tuple.getClass().isAnnotationPresent(Tuple.class) -> {
        json.writeStartArray();
        for (Component component : componentsOf(tuple.getClass())) {
          json.writeNumber(((Number) valueOf(component, tuple)).longValue());
        }
        json.writeEndArray();
      }
      default -> {
        json.writeStartObject();
        if (type instanceof Class<?> it && it.getAnnotation(Tagged.class) instanceof Tagged tag) {
          json.writeStringField(tag.value(), snakeCase(value.getClass().getSimpleName()));
        }
        writeKeys(value, "", json);
        json.writeEndObject();
      }
    }
  }

  /**
   * Makes a value of this type from a {@link JsonReader#tree}.
   *
   * @throws IllegalArgumentException if the tree has another shape
   * @throws ArithmeticException if a number is too large
   */
  public static <T> T read(Class<T> type, Object tree) {
    return type.cast(read(type, tree, "the value"));
  }

  private static Object read(Type type, Object tree, String key) {
    if (type instanceof ParameterizedType generic && generic.getRawType() == Optional.class) {
      return Optional.ofNullable(tree).map(present -> read(elementOf(type), present, key));
    } else if (type instanceof ParameterizedType) {
      return tree == null || tree instanceof long[] none && none.length == 0
          ? List.of()
          : readItems(elementOf(type), as(List.class, tree, key), key);
    }
    Class<?> wanted = (Class<?>) type;
    if (wanted == OptionalInt.class) {
      return tree == null ? OptionalInt.empty() : OptionalInt.of((int) read(int.class, tree, key));
    } else if (wanted == GraphNode.class) {
      return GraphNode.read(tree);
    } else if (wanted == int.class) {
      return Math.toIntExact(as(Long.class, tree, key));
    } else if (wanted == int[].class) {
      return Arrays.stream(as(long[].class, tree, key)).mapToInt(Math::toIntExact).toArray();
    } else if (wanted.isEnum()) {
      return Arrays.stream(wanted.getEnumConstants())
          .filter(it -> ((Enum<?>) it).name().equalsIgnoreCase(as(String.class, tree, key)))
          .findFirst()
          .orElseThrow(() -> new IllegalArgumentException("no " + key + " is called " + tree));
    } else if (wanted.isAnnotationPresent(Tuple.class)) {
      return readTuple(wanted, as(long[].class, tree, key), key);
    } else if (wanted.isRecord() || wanted.isSealed()) {
      Map<?, ?> keys = as(Map.class, tree, key);
      return readKeys(wanted.isRecord() ? wanted : taggedIn(keys, wanted), keys, "");
    }
    return as(MethodType.methodType(wanted).wrap().returnType(), tree, key);
  }

  private static Object readTuple(Class<?> type, long[] numbers, String key) {
    List<Component> components = componentsOf(type);
    if (numbers.length != components.size()) {
      throw new IllegalArgumentException("expected " + components.size() + " integers for " + key);
    }
    Object[] values = new Object[numbers.length];
    Arrays.setAll(values, at -> read(components.get(at).type, numbers[at], key));
    return construct(type, values);
  }

  /** Here and for keys, a stream's frames would overflow the stack on the deepest documents. */
  private static List<Object> readItems(Type type, List<?> items, String key) {
    Object[] values = new Object[items.size()];
    for (int at = 0; at < values.length; at++) {
      values[at] = read(type, items.get(at), key);
    }
    return List.of(values);
  }

  private static Object readKeys(Class<?> type, Map<?, ?> keys, String prefix) {
    List<Component> components = componentsOf(type);
    Object[] values = new Object[components.size()];
    for (int at = 0; at < values.length; at++) {
      values[at] = read(components.get(at), keys, prefix);
    }
    return construct(type, values);
  }

  private static Object read(Component component, Map<?, ?> keys, String prefix) {
    if (component.inlinePrefix == null) {
      String key = prefix + component.key;
      return read(component.type, keys.get(key), key);
    } else if (component.type instanceof Class<?> plain) {
      return readKeys(plain, keys, component.inlinePrefix);
    }
    Class<?> type = (Class<?>) elementOf(component.type);
    return Optional.ofNullable(keys.get(component.inlinePrefix + componentsOf(type).getFirst().key))
        .map(_ -> readKeys(type, keys, component.inlinePrefix));
  }

  private static Class<?> taggedIn(Map<?, ?> keys, Class<?> sealed) {
    String tag = sealed.getAnnotation(Tagged.class).value();
    String name = as(String.class, keys.get(tag), tag);
    return recordsOf(sealed)
        .filter(record -> snakeCase(record.getSimpleName()).equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no " + tag + " is called " + name));
  }

  private static Stream<Class<?>> recordsOf(Class<?> type) {
    return type.isRecord()
        ? Stream.of(type)
        : Stream.of(type.getPermittedSubclasses()).flatMap(RecordJson::recordsOf);
  }

  private static Object construct(Class<?> record, Object[] values) {
    Class<?>[] types =
        componentsOf(record).stream().map(it -> it.accessor.getReturnType()).toArray(Class[]::new);
    try {
      return record.getConstructor(types).newInstance(values);
    } catch (InvocationTargetException e) {
      throw new IllegalArgumentException(e.getCause().getMessage(), e);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private static <T> T as(Class<T> type, Object tree, String key) {
    if (!type.isInstance(tree)) {
      String expected =
          switch (type.getSimpleName()) {
            case "Map" -> "an object";
            case "Long" -> "an integer";
            case "long[]" -> "integers";
            case String other -> "a " + other.toLowerCase(Locale.ROOT);
          };
      throw new IllegalArgumentException("expected " + expected + " for " + key);
    }
    return type.cast(tree);
  }

  private static Type elementOf(Type listOrOptional) {
    return ((ParameterizedType) listOrOptional).getActualTypeArguments()[0];
  }

  private static List<Component> componentsOf(Class<?> record) {
    return COMPONENTS.computeIfAbsent(
        record, _ -> Stream.of(record.getRecordComponents()).map(Component::of).toList());
  }

  private static String snakeCase(String name) {
    return SNAKE_CASES.computeIfAbsent(
        name, _ -> WORD_START.matcher(name).replaceAll("_").toLowerCase(Locale.ROOT));
  }
}
