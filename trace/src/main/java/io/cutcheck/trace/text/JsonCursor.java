package io.cutcheck.trace.text;

import io.cutcheck.trace.BadLogException;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.files.LineBuffer;
import io.cutcheck.trace.primitives.ByteWords;
import java.util.BitSet;

/**
 * Reads strict JSON (RFC 8259) from one line of a {@link LineBuffer}, token by token. It never
 * passes a {@code \n}. Whatever is not as the caller expects is a {@link BadLogException}.
 */
public final class JsonCursor {
  private final JsonString text = new JsonString();
  private final BitSet isObjectAtDepth = new BitSet();
  private byte[] bytes;
  private int lineStart;
  private int at;

  public void start(byte[] line, int from) {
    start(line, from, from);
  }

  public void start(byte[] line, int startOfLine, int from) {
    bytes = line;
    lineStart = startOfLine;
    at = from;
  }

  public int position() {
    return at;
  }

  /** Passes any spacing, and shows the next byte. */
  public int peek() {
    int next = bytes[at];
    while (isSpace(next)) {
      next = bytes[++at];
    }
    return next;
  }

  boolean take(char expected) {
    if (peek() != expected) {
      return false;
    }
    at++;
    return true;
  }

  /** Opens an object, and tells whether it has a member. */
  public boolean openObject(String what) {
    if (!take('{')) {
      throw expected("an object for " + what);
    }
    return !take('}');
  }

  /** Opens an array, and tells whether it has an element. */
  public boolean openArray(String what) {
    if (!take('[')) {
      throw expected("an array for " + what);
    }
    return !take(']');
  }

  /** Passes a comma, or else the closing bracket. */
  public boolean more(char closer) {
    if (take(',')) {
      return true;
    }
    if (!take(closer)) {
      throw expected("',' or '" + closer + "'");
    }
    return false;
  }

  public void endLine() {
    if (peek() != '\n') {
      throw expected("the end of the line");
    }
  }

  /** Valid until the next string is read. */
  public JsonString key() {
    string("a key");
    colon();
    return text;
  }

  public void colon() {
    if (!take(':')) {
      throw expected("':'");
    }
  }

  /** Valid until the next string is read. */
  public JsonString string(String what) {
    if (!take('"')) {
      throw expected("a string for " + what);
    }
    at = text.read(bytes, at);
    return text;
  }

  public long integer(String what) {
    if (!atNumber()) {
      throw expected("an integer for " + what);
    }
    int start = at;
    boolean negative = bytes[at] == '-';
    if (!skipNumber(what)) {
      throw BadLogException.malformed(
          number(start) + " is no integer: " + what + " has no fraction or exponent");
    }
    long negated = 0;
    try {
      for (int i = negative ? start + 1 : start; i < at; i++) {
        negated = Math.subtractExact(Math.multiplyExact(negated, 10), bytes[i] - '0');
      }
      return negative ? negated : Math.negateExact(negated);
    } catch (ArithmeticException e) {
      throw BadLogException.malformed(number(start) + " does not fit a 64-bit signed integer");
    }
  }

  public boolean truth() {
    boolean truth = takeWord("true");
    if (!truth && !takeWord("false")) {
      throw expected("true or false");
    }
    return truth;
  }

  /** The type of the variable's or field's value that starts here. */
  public ValueType typeOfNext() {
    if (atNumber()) {
      return ValueType.INTEGER;
    }
    return switch (peek()) {
      case '"' -> ValueType.STRING;
      case 't', 'f' -> ValueType.BOOLEAN;
      default -> throw expected("an integer, a boolean or a string");
    };
  }

  /** Passes {@code null}, if that is next. */
  public boolean takeNull() {
    return takeWord("null");
  }

  /** Reads any number. */
  public DecimalNumber decimal(String what) {
    peek();
    int start = at;
    skipNumber(what);
    return DecimalNumber.parse(bytes, start, at);
  }

  private boolean atNumber() {
    return peek() == '-' || isDigit(bytes[at]);
  }

  /** Passes any number, and tells whether it is written as an integer. */
  public boolean skipNumber(String what) {
    if (!atNumber()) {
      throw expected("a number for " + what);
    }
    at += bytes[at] == '-' ? 1 : 0;
    if (bytes[at] == '0') {
      at++;
    } else {
      skipDigits();
    }
    int integerEnd = at;
    if (bytes[at] == '.') {
      at++;
      skipDigits();
    }
    if (bytes[at] == 'e' || bytes[at] == 'E') {
      at += bytes[at + 1] == '+' || bytes[at + 1] == '-' ? 2 : 1;
      skipDigits();
    }
    return at == integerEnd;
  }

  private void skipDigits() {
    if (!isDigit(bytes[at])) {
      throw expected("a digit");
    }
    while (isDigit(bytes[at])) {
      at++;
    }
  }

  /** Passes {@code true}, {@code false} or {@code null}, if that is next. */
  private boolean takeWord(String word) {
    peek();
    for (int i = 0; i < word.length(); i++) {
      if (bytes[at + i] != word.charAt(i)) {
        return false;
      }
    }
    at += word.length();
    return true;
  }

  /** Passes any value, without recursion, so that no depth of nesting overflows the stack. */
  public void skipValue() {
    int depth = 0;
    do {
      if (depth > 0 && isObjectAtDepth.get(depth)) {
        key();
      }
      int first = peek();
      if (first == '{' ? openObject("") : first == '[' && openArray("")) {
        isObjectAtDepth.set(++depth, first == '{');
        continue;
      }
      if (first != '{' && first != '[') {
        skipScalar();
      }
      while (depth > 0 && !more(isObjectAtDepth.get(depth) ? '}' : ']')) {
        depth--;
      }
    } while (depth > 0);
  }

  private void skipScalar() {
    if (peek() == '"') {
      string("");
    } else if (atNumber()) {
      skipNumber("");
    } else if (!takeWord("true") && !takeWord("false") && !takeWord("null")) {
      throw expected("a JSON value");
    }
  }

  private BadLogException expected(String what) {
    int column = at - lineStart + 1;
    int next = bytes[at] & 0xff;
    String found;
    if (next == '\n') {
      found = "the end of the line";
    } else if (next == 0xef && column == 1) {
      found = "a byte order mark";
    } else if (next < ' ' || next > '~') {
      found = "byte 0x%02x".formatted(next);
    } else {
      found = next == 'n' && takeWord("null") ? "null" : "'" + (char) next + "'";
    }
    return BadLogException.malformed(
        "expected " + what + " at column " + column + ", but found " + found);
  }

  private String number(int start) {
    return ByteWords.decode(bytes, start, Math.min(at - start, 40))
        + (at - start > 40 ? "..." : "");
  }

  public static boolean isSpace(int b) {
    return b <= ' ' && (b == ' ' || b == '\t' || b == '\r');
  }

  private static boolean isDigit(int b) {
    return b >= '0' && b <= '9';
  }
}
