package io.seglog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.Gson;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.seglog.cli.launcher.Polling;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One page in a headless Chromium, controlled through the DevTools protocol. */
final class Browser implements AutoCloseable {
  private final Process process;
  private final HttpClient httpClient = HttpClient.newHttpClient();
  private final BlockingQueue<String> responses = new LinkedBlockingQueue<>();
  private final WebSocket socket;

  private Browser(Path profileDirectory) throws IOException {
    var command =
        new ArrayList<>(
            List.of(
                "chromium",
                "--headless",
                "--window-size=1200,700",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--remote-debugging-port=0",
                "--user-data-dir=" + profileDirectory,
                "about:blank"));
    if (System.getProperty("user.name").equals("root")) {
      command.add(1, "--no-sandbox");
    }
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      socket = connectToPage(profileDirectory.resolve("DevToolsActivePort"));
    } catch (IOException | RuntimeException | AssertionError e) {
      close();
      throw e;
    }
  }

  /** An exiting child of the browser can still write, so no cluster may delete its profile. */
  static Browser startInBuildDirectory() throws IOException {
    return new Browser(Files.createTempDirectory(Path.of("target").toAbsolutePath(), "browser"));
  }

  /** Loads the page anew, also if only its fragment differs from the current one. */
  void openPage(String url) {
    callMethod("Page.navigate", Map.of("url", "about:blank"));
    callMethod("Page.navigate", Map.of("url", url));
  }

  /** Waits until the page shows all of {@code expectedTexts}, and returns its visible text. */
  String waitForText(String... expectedTexts) {
    Polling.waitUntil(
        TestCluster.TIMEOUT, () -> Stream.of(expectedTexts).allMatch(readText()::contains));
    String text = readText();
    assertThat(text).contains(expectedTexts);
    return text;
  }

  void waitForCondition(String expression) {
    TestCluster.waitUntil(expression, () -> evaluateScript(expression).equals("true"));
  }

  /** Returns the awaited value of {@code expression} as a string, or the exception's message. */
  String evaluateScript(String expression) {
    String script = "(async () => " + expression + ")().then(String, String)";
    JsonObject response =
        callMethod("Runtime.evaluate", Map.of("expression", script, "awaitPromise", true));
    // A navigation ends the evaluation without a result.
    return response == null ? "" : response.getAsJsonObject("result").get("value").getAsString();
  }

  void clickButton(String panelId, String label) {
    waitForCondition(
        "(button => (button?.click(), !!button))([...document.querySelectorAll('#%s button')].find(button => button.textContent === '%s'))"
            .formatted(panelId, label));
  }

  void typeText(String inputName, String text) {
    waitForCondition(
        "(input => (input.focus(), input === document.activeElement))(document.getElementsByName('%s')[0])"
            .formatted(inputName));
    callMethod("Input.insertText", Map.of("text", text));
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
    List<ProcessHandle> processes =
        Stream.concat(Stream.of(process.toHandle()), process.descendants()).toList();
    processes.forEach(ProcessHandle::destroyForcibly);
    process.onExit().join();
  }

  private String readText() {
    return evaluateScript("document.body.innerText");
  }

  private @Nullable JsonObject callMethod(String method, Map<String, Object> parameters) {
    socket
        .sendText(new Gson().toJson(Map.of("id", 1, "method", method, "params", parameters)), true)
        .join();
    TestCluster.waitUntil("the browser answers method=" + method, () -> !responses.isEmpty());
    return JsonParser.parseString(responses.remove()).getAsJsonObject().getAsJsonObject("result");
  }

  private WebSocket connectToPage(Path portFile) throws IOException {
    TestCluster.waitUntil("the browser listens", () -> portFile.toFile().length() > 0);
    URI uri =
        URI.create("http://127.0.0.1:" + Files.readAllLines(portFile).getFirst() + "/json/new");
    String page =
        httpClient
            .sendAsync(
                HttpRequest.newBuilder(uri).PUT(HttpRequest.BodyPublishers.noBody()).build(),
                HttpResponse.BodyHandlers.ofString())
            .join()
            .body();
    String pageUrl =
        JsonParser.parseString(page).getAsJsonObject().get("webSocketDebuggerUrl").getAsString();
    return httpClient
        .newWebSocketBuilder()
        .buildAsync(URI.create(pageUrl), new ResponseCollector())
        .join();
  }

  private final class ResponseCollector implements WebSocket.Listener {
    private final StringBuilder message = new StringBuilder();

    @Override
    public @Nullable CompletionStage<?> onText(
        WebSocket source, CharSequence part, boolean isLast) {
      message.append(part);
      if (isLast) {
        responses.add(message.toString());
        message.setLength(0);
      }
      source.request(1);
      return null;
    }
  }
}
