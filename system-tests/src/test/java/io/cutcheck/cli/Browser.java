package io.cutcheck.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import io.cutcheck.testkit.Eventually;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** The machine's own Chromium, which can reach nothing but loopback. */
final class Browser implements AutoCloseable {
  private static final int MOST_CLICKS = 10;

  private final ChromeDriver driver;

  /** Skips the test where there is none. */
  Browser() {
    ChromeOptions options = new ChromeOptions().setBinary(program("chromium"));
    options.setAcceptInsecureCerts(true);
    options.setCapability("goog:loggingPrefs", Map.of(LogType.BROWSER, "SEVERE"));
    options.addArguments(
        "--headless=new",
        "--no-sandbox",
        "--disable-dev-shm-usage",
        "--no-proxy-server",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        "--window-size=1280,1000");
    var service = new ChromeDriverService.Builder().usingDriverExecutable(program("chromedriver"));
    driver = new ChromeDriver(service.withTimeout(Eventually.PATIENCE).build(), options);
    driver.manage().timeouts().implicitlyWait(Duration.ofMinutes(2));
  }

  private static File program(String name) {
    Optional<File> found =
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .map(folder -> new File(folder, name))
            .filter(File::canExecute)
            .findFirst();
    if (found.isEmpty()) {
      String message = "No " + name + ", so the browser tests are skipped; .ci/run installs it.";
      System.err.println(message);
      abort(message);
    }
    return found.get();
  }

  /** As a pasted link is opened: in a fresh page. */
  void open(Object address) {
    driver.get("about:blank");
    driver.get(address.toString());
  }

  String address() {
    return driver.getCurrentUrl();
  }

  /** Waits for it to appear. */
  WebElement find(String selector) {
    return driver.findElement(By.cssSelector(selector));
  }

  /**
   * Waits for it to appear, and clicks it. A page that is filling in may move it between the aim
   * and the press, so a click that lands elsewhere is dropped, and aimed again. One that is lost
   * since the page has replaced its target stays lost.
   */
  void click(String selector) {
    for (int attempt = 0; attempt < MOST_CLICKS; attempt++) {
      try {
        if (hits(find(selector))) {
          return;
        }
      } catch (StaleElementReferenceException _) {
        // The screen was replaced before the click, which went nowhere.
        evaluate("window.aim?.abort()");
      }
    }
    throw new AssertionError(selector + " has moved away from " + MOST_CLICKS + " clicks");
  }

  private boolean hits(WebElement target) {
    driver.executeScript(
        """
        const [target] = arguments;
        const aim = (window.aim = new AbortController());
        addEventListener('click', (click) => {
          aim.missed = target.isConnected && !click.composedPath().includes(target);
          if (aim.missed) {
            click.preventDefault();
            click.stopPropagation();
          }
        }, {capture: true, once: true, signal: aim.signal});
        """,
        target);
    target.click();
    return !Boolean.TRUE.equals(evaluate("(window.aim?.abort(), window.aim?.missed)"));
  }

  /** The part of the first match that has this text. */
  WebElement findByText(String selector, String text, String part) {
    return driver.findElements(By.cssSelector(selector)).stream()
        .filter(element -> element.getDomProperty("textContent").contains(text))
        .findFirst()
        .orElseThrow()
        .findElement(By.cssSelector(part));
  }

  /** Of all that match now in the query editor, which has a shadow root. */
  List<String> editorTexts(String selector) {
    String script =
        "return"
            + " [...document.querySelector('.editor').shadowRoot.querySelectorAll(arguments[0])].map(e"
            + " => e.textContent)";
    return ((List<?>) driver.executeScript(script, selector))
        .stream().map(Object::toString).toList();
  }

  /** The axe-core scan finds nothing against WCAG 2.1 AA or its own best practices. */
  void assertAccessible() throws IOException {
    try (InputStream axe =
        Browser.class.getResourceAsStream(
            "/META-INF/resources/webjars/axe-core/4.6.3/axe.min.js")) {
      driver.executeScript(new String(axe.readAllBytes(), UTF_8));
    }
    Object violations =
        driver.executeAsyncScript(
            """
            axe.run({preload: false}).then(found => found.violations.flatMap(
                rule => rule.nodes.map(node => `${rule.id}: ${node.target} ${node.failureSummary}`)),
                error => [String(error)]).then(arguments[0])
            """);
    assertThat((List<?>) violations).isEmpty();
  }

  /** Of all that match now. */
  List<String> texts(String selector) {
    String script = "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent)";
    return ((List<?>) driver.executeScript(script, selector))
        .stream().map(Object::toString).toList();
  }

  void awaitText(String selector, String part) {
    try {
      Eventually.holds(
          selector + " to say " + part,
          () -> texts(selector).stream().anyMatch(text -> text.contains(part)));
    } catch (AssertionError e) {
      throw new AssertionError(e.getMessage() + "; " + address() + " says " + texts("main"), e);
    }
  }

  void resize(int width) {
    driver.manage().window().setSize(new Dimension(width, 1000));
  }

  void hover(String selector) {
    new Actions(driver).moveToElement(find(selector)).perform();
  }

  void drag(String selector, int pixels) {
    new Actions(driver).dragAndDropBy(find(selector), pixels, 0).perform();
  }

  void press(CharSequence... keys) {
    new Actions(driver).sendKeys(keys).perform();
  }

  void selectAll() {
    new Actions(driver).keyDown(Keys.CONTROL).sendKeys("a").keyUp(Keys.CONTROL).perform();
  }

  Object evaluate(String expression) {
    return driver.executeScript("return " + expression);
  }

  /** Everything that this page has fetched, itself included, before any compression. */
  long bytesFetched() {
    String sum =
        "reduce((sum, e) => sum + Math.max(e.transferSize ?? 0, e.decodedBodySize ?? 0), 0)";
    return ((Number) evaluate("performance.getEntries()." + sum)).longValue();
  }

  /** No script has failed or broken the page's policy. Calls that were refused are no fault. */
  void assertNoErrors() {
    assertThat(driver.manage().logs().get(LogType.BROWSER).getAll())
        .extracting(LogEntry::getMessage)
        .allMatch(message -> message.contains("the server responded with a status of"));
  }

  @Override
  public void close() {
    driver.quit();
  }
}
