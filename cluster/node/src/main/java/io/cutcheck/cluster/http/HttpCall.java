package io.cutcheck.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.ObjectReader;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.reports.ForeignNames;
import io.cutcheck.query.Json;
import io.cutcheck.trace.IgnoredFiles;
import io.cutcheck.trace.RunTags;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.Fields;
import org.eclipse.jetty.util.UrlEncoded;

/** One request and its answer. Whatever the client got wrong is thrown as a {@link HttpProblem}. */
public final class HttpCall implements PeerEndpoint.Request {
  private static final String JSON = "application/json";
  private static final double LONGEST_WAIT_SECONDS = 3600;
  private static final int PIECE_BYTES = 8 << 10;

  /** What a streamed answer is counted as: its buffers, and for JSON the value behind it. */
  private static final int STREAM_BYTES = 128 << 10;

  private static final int STREAMED_JSON_BYTES = 512 << 10;

  /** Writes a body that is too large to hold. */
  public interface Writer {
    void write(OutputStream out) throws IOException;
  }

  /** May still add headers, or turn the answer into a 503. */
  interface Step {
    void take(HttpCall call) throws Unavailable;
  }

  private final Request request;
  private final Response response;
  private final RequestBody body;
  private Map<String, String> pathValues = Map.of();
  private Fields parameters;
  private boolean isBadlyEncoded;
  private CallerMemory.Share memory;
  private long drainBytes = 64 << 20;
  private Optional<Call> arrival = Optional.empty();
  private Runnable onReplyMade = () -> {};
  private Step beforeSuccess = _ -> {};
  private boolean isOlderClients;
  private boolean guarded;
  private Caller caller;

  HttpCall(Request request, Response response) {
    this.request = request;
    this.response = response;
    this.body = new RequestBody(request);
  }

  /** The value of {@code {key}} in the route, which follows the rule for names. */
  @Override
  public String name(String key) {
    return checked(key, pathValues.get(key));
  }

  String path() {
    return request.getHttpURI().getPath();
  }

  /** The same as it was sent. */
  String uncheckedName(String key) {
    return pathValues.get(key);
  }

  /** A parameter that, if present, follows the rule for names. */
  public Optional<String> nameParameter(String key) {
    return parameter(key).map(value -> checked(key, value));
  }

  /** The {@code tag} parameters, each written as {@code key=value}. */
  public Map<String, String> tags() {
    try {
      return RunTags.parse(parameters().getValuesOrEmpty("tag"));
    } catch (IllegalArgumentException e) {
      throw new HttpProblem(400, e.getMessage());
    }
  }

  /** The {@code ignore} parameters, each a pattern of file names. */
  IgnoredFiles ignoredFiles() {
    try {
      return new IgnoredFiles(parameters().getValuesOrEmpty("ignore"));
    } catch (IllegalArgumentException e) {
      throw new HttpProblem(400, e.getMessage());
    }
  }

  public Optional<String> parameter(String key) {
    return Optional.ofNullable(parameters().getValue(key));
  }

  /** An upload's batch, though other parameters are badly encoded: it must hear of the refusal. */
  Optional<String> batch() {
    return Optional.ofNullable(wellEncodedParameters().getValue("batch"))
        .map(value -> checked("batch", value));
  }

  boolean isBadlyEncoded() {
    wellEncodedParameters();
    return isBadlyEncoded;
  }

  private Fields parameters() {
    Fields read = wellEncodedParameters();
    if (isBadlyEncoded) {
      throw new HttpProblem(400, "the URL's parameters are not well encoded");
    }
    return read;
  }

  private Fields wellEncodedParameters() {
    if (parameters == null) {
      parameters = new Fields(true);
      for (String pair : rawQuery().split("&")) {
        try {
          UrlEncoded.decodeUtf8To(pair, 0, pair.length(), parameters::add, false, false, false);
        } catch (RuntimeException _) {
          isBadlyEncoded = true;
        }
      }
    }
    return parameters;
  }

  /** A parameter that is a whole number, zero or more. */
  @Override
  public long number(String key, long otherwise) {
    String text = parameter(key).orElse(null);
    if (text != null && !text.matches("[0-9]{1,18}")) {
      throw new HttpProblem(400, key + " must be a whole number, zero or more");
    }
    return text == null ? otherwise : Long.parseLong(text);
  }

  /** The {@code limit} parameter of a listing. */
  public int limit(int otherwise) {
    return (int) Math.min(Integer.MAX_VALUE, number("limit", otherwise));
  }

  public boolean flag(String key) {
    String text = parameter(key).orElse("false");
    if (!text.matches("(?i)true|false|1|0")) {
      throw new HttpProblem(400, key + " must be true or false");
    }
    return text.matches("(?i)true|1");
  }

  /** The {@code wait} parameter, cut to an hour. */
  public Duration waitTime() {
    String text = parameter("wait").orElse("0");
    if (!text.matches("[0-9]{1,30}(\\.[0-9]{0,30})?")) {
      throw new HttpProblem(400, "wait must be a number of seconds");
    }
    double seconds = Math.min(Double.parseDouble(text), LONGEST_WAIT_SECONDS);
    return Duration.ofMillis((long) (1000 * seconds));
  }

  public Optional<String> requestHeader(String name) {
    return Optional.ofNullable(request.getHeaders().get(name));
  }

  /** For a header that is a list, which may come as several lines. */
  List<String> requestHeaderLines(String name) {
    return request.getHeaders().getValuesList(name);
  }

  /** In lower case, and in the order in which they came. */
  List<String> requestHeaderNames() {
    return request.getHeaders().stream().map(HttpField::getLowerCaseName).toList();
  }

  /** As it was sent, or empty. */
  String rawQuery() {
    return Objects.toString(request.getHttpURI().getQuery(), "");
  }

  /** The next bytes of the body, which stay in it. */
  byte[] peek(int mostBytes) throws IOException {
    return body.peek(mostBytes);
  }

  /** The body's stated length, or -1. */
  public long length() {
    return request.getLength();
  }

  public InputStream body() {
    return body;
  }

  public byte[] bytes(int mostBytes) throws IOException {
    var bytes = new ByteArrayOutputStream();
    while (Math.max(length(), bytes.size()) <= mostBytes) {
      byte[] piece = body.readNBytes(PIECE_BYTES);
      if (piece.length == 0) {
        return bytes.toByteArray();
      }
      charge(piece.length);
      bytes.write(piece);
    }
    throw new HttpProblem(413, "the body is longer than " + mostBytes + " bytes");
  }

  public String text(int mostBytes) throws IOException {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes(mostBytes))).toString();
    } catch (CharacterCodingException e) {
      throw new HttpProblem(422, "the body is not UTF-8 text");
    }
  }

  @Override
  public <T> T json(Class<T> type, int mostBytes) throws IOException {
    return json(HttpJson.MAPPER.readerFor(type), mostBytes);
  }

  <T> T json(ObjectReader reader, int mostBytes) throws IOException {
    return json(reader, bytes(mostBytes));
  }

  static <T> T json(ObjectReader reader, byte[] bytes) {
    T value;
    try {
      value = reader.readValue(bytes);
    } catch (IOException | RuntimeException e) {
      // The body is in memory, so whatever fails now is its own fault.
      throw new HttpProblem(400, "the body is not the JSON that this call takes: " + brief(e));
    }
    return Optional.ofNullable(value).orElseThrow(() -> new HttpProblem(400, "the body is null"));
  }

  /**
   * Whether the client has closed its connection. Jetty does not read while a request is being
   * handled, so this does.
   */
  public boolean clientHasGone() {
    finishReading();
    try {
      int read =
          request
              .getConnectionMetaData()
              .getConnection()
              .getEndPoint()
              .fill(BufferUtil.allocate(1));
      if (read > 0) {
        // That was the start of a pipelined request, which the client must now send again.
        header("Connection", "close");
      }
      return read < 0;
    } catch (IOException reset) {
      return true;
    }
  }

  /**
   * This writing call as its commands must carry it, with the position that it was meant for.
   *
   * <p>The client is looked for after the position was noted. So if it gives up, whatever it does
   * next comes after that, and this call yields to it. Read the body first.
   */
  public Call asSent() throws IOException {
    if (!body.started()) {
      body.read(); // A client that waits to be asked for its body shows by it that it is there.
    }
    requireClient();
    guarded = true;
    return arrival.orElseThrow().by(caller.name(), caller.prefixes(), Clock.SYSTEM.now());
  }

  /** The position that this writing call was meant for. The body stays unread. */
  long sentAt() {
    return arrival.orElseThrow().sentAt();
  }

  void requireClient() throws Unavailable {
    if (clientHasGone()) {
      throw new Unavailable("the client has gone");
    }
  }

  public HttpCall header(String name, String value) {
    response.getHeaders().put(name, value);
    return this;
  }

  /**
   * Answers with a report, a verdict, or anything that Jackson can write. In the last, the names
   * that the caller may not know are hidden.
   */
  public void reply(int status, Object value) throws IOException {
    boolean mayName = caller != null && !(value instanceof Json);
    replyAboutOwnRuns(
        status, mayName ? new ForeignNames(caller.prefixes()).hiddenIn(value) : value);
  }

  /** For an answer that has only what the call itself named, and whose logs may have any field. */
  void replyAboutOwnRuns(int status, Object value) throws IOException {
    reply(
        status,
        JSON,
        value instanceof Json json ? json.toBytes() : HttpJson.MAPPER.writeValueAsBytes(value));
  }

  public void reply(int status, String mediaType, byte[] bytes) throws IOException {
    charge(bytes.length);
    onReplyMade.run();
    start(status, mediaType, bytes.length);
    Content.Sink.write(response, true, ByteBuffer.wrap(bytes));
  }

  /** For what may be too large to hold as text, such as proofs. */
  public void stream(Json value) throws IOException {
    charge(STREAMED_JSON_BYTES);
    stream(JSON, -1, value::writeTo);
  }

  public void replyEmpty() throws IOException {
    setStatus(204);
    Content.Sink.write(response, true, null);
  }

  /** If the writer fails the connection is cut, so that no client takes a part for the whole. */
  public void stream(String mediaType, long length, Writer writer) throws IOException {
    charge(STREAM_BYTES);
    start(200, mediaType, length);
    OutputStream out = Content.Sink.asOutputStream(response);
    writer.write(out);
    out.close();
  }

  void markAsOlderClients() {
    isOlderClients = true;
  }

  /** Whether its {@code Prefer} headers have this preference. */
  boolean prefers(String preference) {
    return request.getHeaders().getCSV("Prefer", false).stream()
        .anyMatch(it -> it.split("[;=]", 2)[0].strip().equalsIgnoreCase(preference));
  }

  boolean isOlderClients() {
    return isOlderClients;
  }

  void madeBy(Caller known) {
    caller = known;
  }

  Caller caller() {
    return caller;
  }

  /** The names that a listing may show: those with the {@code prefix} that are the caller's. */
  Prefixes listedPrefixes() {
    return caller.prefixes().within(parameter("prefix").orElse(""));
  }

  void bind(Map<String, String> values) {
    pathValues = values;
  }

  /** From now on the body and the answer count against this share, or against none if null. */
  void chargeTo(CallerMemory.Share share) {
    memory = share;
  }

  /** For what is needed until the answer is in memory and counted, and not while it is sent. */
  void whenReplyIsMade(Runnable action) {
    onReplyMade = action;
  }

  /** Counts something that the call makes of its body, until the result is closed. */
  Closeable hold(long bytes) throws Unavailable {
    charge(bytes);
    return () -> Optional.ofNullable(memory).ifPresent(share -> share.giveBack(bytes));
  }

  private void charge(long bytes) throws Unavailable {
    if (memory != null) {
      memory.take(bytes);
    }
  }

  void beforeSuccess(Step step) {
    beforeSuccess = step;
  }

  /** Makes this a writing call. */
  void arrivedAs(Call sent) {
    arrival = Optional.of(sent);
  }

  /** How much of an unwanted body to read before answering. */
  void drainUpTo(long bytes) {
    drainBytes = bytes;
  }

  void fail(HttpProblem problem) throws IOException {
    switch (problem.status()) {
      case 401 -> header("WWW-Authenticate", "Bearer");
      case 503 -> header("Retry-After", "1");
      default -> {}
    }
    reply(
        problem.status(),
        HttpProblem.MEDIA_TYPE,
        HttpJson.MAPPER.writeValueAsBytes(problem.json()));
  }

  private void start(int status, String mediaType, long length) throws Unavailable {
    setStatus(status);
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, mediaType);
    if (length >= 0) {
      response.getHeaders().put(HttpHeader.CONTENT_LENGTH, length);
    }
    response.getHeaders().put("X-Content-Type-Options", "nosniff");
  }

  private void setStatus(int status) throws Unavailable {
    if (arrival.isPresent() && !guarded && status < 300) {
      throw new IllegalStateException("a route that writes must go by HttpCall.asSent");
    }
    if (status < 300) {
      beforeSuccess.take(this);
    }
    finishReading();
    response.setStatus(status);
  }

  private void finishReading() {
    boolean clientWaits = request.getHeaders().contains(HttpHeader.EXPECT) && !body.started();
    if (!clientWaits && length() <= drainBytes) {
      body.drain(drainBytes);
    }
  }

  private static String checked(String key, String value) {
    if (!NameRule.isValid(value)) {
      throw new HttpProblem(400, "the name of a " + key + " must match " + NameRule.RULE);
    }
    return value;
  }

  private static String brief(Exception e) {
    return "%.200s"
        .formatted(e instanceof JacksonException json ? json.getOriginalMessage() : e.getMessage());
  }
}
