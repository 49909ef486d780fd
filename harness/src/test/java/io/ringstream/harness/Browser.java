package io.ringstream.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ringstream.harness.cluster.PortBlock;
import io.ringstream.harness.http.Await;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.ElementNotInteractableException;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.Point;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium. It finds things by CSS selector, and waits for them to appear. */
final class Browser implements AutoCloseable {
  private static final int MOST_TABS = 200;
  private static final String CANVAS =
      "const cy = document.querySelector('.drawing:not([aria-busy]) .canvas')?.cytoscape;";

  /** A canvas cannot be read back, so each page notes the text that it paints. */
  private static final String NOTE_PAINTED_TEXT =
      """
      window.painted = new Set();
      for (const { prototype } of [CanvasRenderingContext2D, OffscreenCanvasRenderingContext2D]) {
        const paint = prototype.fillText;
        prototype.fillText = function (text, ...where) {
          painted.add(text);
          paint.call(this, text, ...where);
        };
      }
      """;

  /** It warns that it lacks a protocol which nothing here uses. Held, or its level is forgotten. */
  private static final Logger DEVTOOLS_LOG = Logger.getLogger("org.openqa.selenium.devtools");

  /** Left to choose, Selenium may take a port that belongs to a cluster. */
  private final PortBlock ports = PortBlock.claim();

  private final ChromeDriver driver;

  Browser(Path downloads) {
    DEVTOOLS_LOG.setLevel(Level.SEVERE);
    var options = new ChromeOptions();
    options.setBinary(onPath("chromium").orElseThrow());
    options.addArguments(
        "--headless",
        "--window-size=1440,900",
        "--disable-gpu",
        "--disable-quic",
        "--disable-dev-shm-usage",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--no-first-run");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox"); // Chromium will not start as root otherwise.
    }
    options.setExperimentalOption(
        "prefs", Map.of("download.default_directory", downloads.toString()));
    File chromedriver = onPath("chromedriver").orElseThrow();
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(chromedriver)
                .usingPort(ports.first())
                .build(),
            options);
    // The script of ConsoleBenchmark takes nearly the default of 30 s.
    driver.manage().timeouts().scriptTimeout(Duration.ofMinutes(2));
    driver.executeCdpCommand(
        "Page.addScriptToEvaluateOnNewDocument", Map.of("source", NOTE_PAINTED_TEXT));
  }

  /** Skips the tests that need a browser if there is none, except in CI, where they fail. */
  static void requireInstalled() {
    boolean installed = onPath("chromium").isPresent() && onPath("chromedriver").isPresent();
    String missing = "The console's tests need chromium and chromedriver on the PATH.";
    if ("true".equals(System.getenv("CI"))) {
      assertThat(installed).as(missing).isTrue();
    }
    assumeTrue(installed, missing);
  }

  /** Loads the page anew, even if only the fragment differs. */
  void open(String address) {
    driver.get("about:blank");
    driver.get(address);
  }

  void reload() {
    driver.navigate().refresh();
  }

  void inAnotherTab(Runnable work) {
    String first = driver.getWindowHandle();
    driver.switchTo().newWindow(WindowType.TAB);
    try {
      work.run();
    } finally {
      driver.close();
      driver.switchTo().window(first);
    }
  }

  void inWindowOf(int width, int height, Runnable work) {
    Dimension usual = driver.manage().window().getSize();
    driver.manage().window().setSize(new Dimension(width, height));
    try {
      work.run();
    } finally {
      driver.manage().window().setSize(usual);
    }
  }

  String address() {
    return driver.getCurrentUrl();
  }

  Object run(String script, Object... arguments) {
    return driver.executeScript(script, arguments);
  }

  /** Runs a script that returns an array. */
  List<String> runForList(String script, Object... arguments) {
    return strings(run(script, arguments));
  }

  /** The text of each match, all at one moment. */
  List<String> texts(String selector) {
    String script = "return [...document.querySelectorAll(arguments[0])].map(e => e.innerText)";
    return strings(run(script, selector));
  }

  /** Returns all the text that has been painted on canvases, once these lines are among it. */
  List<String> awaitPainted(String... lines) {
    return Await.until(
        "a drawing",
        () -> strings(run("return [...painted]")),
        all -> all.containsAll(List.of(lines)));
  }

  List<String> await(String selector, Predicate<List<String>> wanted) {
    return Await.until(selector, () -> texts(selector), wanted);
  }

  /** Returns all the text of the first match that has these words. */
  String await(String selector, String words) {
    Predicate<String> says = text -> text.contains(words);
    List<String> all =
        Await.until(
            selector + " to say " + words, () -> texts(selector), it -> it.stream().anyMatch(says));
    return all.stream().filter(says).findFirst().orElseThrow();
  }

  void click(String selector) {
    Await.until("a click on " + selector, () -> tryClick(selector), clicked -> clicked);
  }

  /** Holds the button down for as long as a hand does, so that the page's timers run meanwhile. */
  void clickSlowly(String selector) {
    pointAt(selector).clickAndHold().pause(Duration.ofMillis(150)).release().perform();
  }

  void doubleClick(String selector) {
    pointAt(selector).doubleClick().perform();
  }

  private Actions pointAt(String selector) {
    await(selector, found -> !found.isEmpty());
    return new Actions(driver).moveToElement(driver.findElement(By.cssSelector(selector)));
  }

  void type(String selector, CharSequence... keys) {
    click(selector);
    press(keys);
  }

  void press(CharSequence... keys) {
    new Actions(driver).sendKeys(keys).perform();
  }

  /** Moves the focus to a match with the Tab key alone, as someone without a mouse would. */
  void tabTo(String selector) {
    await(selector, found -> !found.isEmpty());
    String arrived = "return document.activeElement.matches(arguments[0])";
    for (int tabs = 0; !(Boolean) run(arrived, selector); tabs++) {
      assertThat(tabs).as("presses of Tab to reach %s", selector).isLessThan(MOST_TABS);
      press(Keys.TAB);
    }
  }

  /** Clicks the entity or fold with that label on the canvas, or the edge that leads to it. */
  void clickOnCanvas(String label, boolean isEdge) {
    pointAt(label, isEdge).click().perform();
  }

  /**
   * The events carry one time, as if a quick hand had made them. The driver's own double click
   * waits for the page between its clicks, so a busy page would see two single ones.
   */
  void doubleClickOnCanvas(String label) {
    Point point = locate(label, false);
    new Actions(driver).moveToLocation(point.x, point.y).perform();
    double seconds = System.currentTimeMillis() / 1e3;
    for (int click = 1; click <= 2; click++) {
      for (String type : List.of("mousePressed", "mouseReleased")) {
        driver.executeCdpCommand(
            "Input.dispatchMouseEvent",
            Map.of(
                "type",
                type,
                "x",
                point.x,
                "y",
                point.y,
                "button",
                "left",
                "clickCount",
                click,
                "timestamp",
                seconds));
      }
    }
  }

  void dragOnCanvas(String label, int right, int down) {
    pointAt(label, false)
        .clickAndHold()
        .moveByOffset(8, 8)
        .moveByOffset(right, down)
        .release()
        .perform();
  }

  /** Drags across a match, between two shares of its width. */
  void dragAcross(String selector, double from, double to) {
    await(selector, found -> !found.isEmpty());
    WebElement element = driver.findElement(By.cssSelector(selector));
    int width = element.getRect().getWidth();
    new Actions(driver)
        .moveToElement(element, (int) ((from - 0.5) * width), 0)
        .clickAndHold()
        .moveByOffset((int) ((to - from) * width), 0)
        .release()
        .perform();
  }

  /** Waits until the canvas has exactly these labels. */
  void awaitOnCanvas(String... labels) {
    Await.until(
        "a canvas of " + List.of(labels),
        this::onCanvas,
        all -> Set.copyOf(all).equals(Set.of(labels)));
  }

  List<String> onCanvas() {
    return strings(
        run(CANVAS + "return cy?.container() ? cy.nodes().map((node) => node.data('label')) : []"));
  }

  private Actions pointAt(String label, boolean isEdge) {
    Point point = locate(label, isEdge);
    return new Actions(driver).moveToLocation(point.x, point.y);
  }

  private Point locate(String label, boolean isEdge) {
    Await.until(label + " on the canvas", this::onCanvas, all -> all.contains(label));
    String locate =
        """
        const [label, isEdge] = arguments;
        const { x, y } = cy.nodes().filter((node) => node.data("label") === label).renderedPosition();
        const box = cy.container().getBoundingClientRect();
        return [box.x + x - (isEdge ? 16 * cy.zoom() : 0), box.y + y].map(Math.round);
        """;
    List<String> point = strings(run(CANVAS + locate, label, isEdge));
    return new Point(Integer.parseInt(point.get(0)), Integer.parseInt(point.get(1)));
  }

  /** Chooses files in a file input, as its dialog would. */
  void choose(String selector, Path file) {
    await(selector, found -> !found.isEmpty());
    driver.findElement(By.cssSelector(selector)).sendKeys(file.toAbsolutePath().toString());
  }

  /** Saves the page in both themes, if {@code RINGSTREAM_SCREENSHOTS} names a folder for that. */
  void screenshot(String name) throws IOException {
    String folder = System.getenv("RINGSTREAM_SCREENSHOTS");
    for (int turn = 0; folder != null && turn < 2; turn++) {
      run("document.getElementById('theme').click()");
      String file = name + "-" + run("return document.documentElement.dataset.theme") + ".png";
      Files.write(Path.of(folder, file), driver.getScreenshotAs(OutputType.BYTES));
    }
  }

  /** Errors of scripts and breaches of the content policy since the last call. Not refusals. */
  List<String> errors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .filter(message -> !message.matches(".*/v1/\\S* - Failed to load resource.*"))
        .toList();
  }

  @Override
  public void close() {
    try (ports) {
      driver.quit();
    }
  }

  private boolean tryClick(String selector) {
    try {
      var found = driver.findElements(By.cssSelector(selector)).stream().findFirst();
      found.ifPresent(element -> element.click());
      return found.isPresent();
    } catch (StaleElementReferenceException
        | ElementNotInteractableException redrawnOrNotYetShown) {
      return false;
    }
  }

  private static List<String> strings(Object array) {
    return ((List<?>) array).stream().map(String::valueOf).toList();
  }

  private static Optional<File> onPath(String program) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(folder -> Path.of(folder, program))
        .filter(Files::isExecutable)
        .map(Path::toFile)
        .findFirst();
  }
}
