package io.seglog.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.UsageReport;
import io.seglog.runtime.Address;
import io.seglog.security.BrokerSecurity;
import io.seglog.security.Principal;
import io.seglog.security.policy.Permission;
import io.seglog.server.Broker;
import io.seglog.server.BrokerConfig;
import io.seglog.server.BrokerSettings;
import io.seglog.server.usage.ConsoleQueries;
import io.seglog.server.usage.UsageServices;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The broker's HTTP server. */
public final class HttpListener {
  private static final long CONTROL_LOOP_TIMEOUT_SECONDS = 8;
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; frame-ancestors 'none'";

  /** The JDK's server takes its limits only from system properties. Times are in seconds. */
  private static final Map<String, String> SERVER_LIMITS =
      Map.of(
          "jdk.httpserver.maxConnections",
          "128",
          // Connections that clients keep alive must leave room for health checks.
          "sun.net.httpserver.maxIdleConnections",
          "32",
          "sun.net.httpserver.maxReqTime",
          "10",
          "sun.net.httpserver.maxRspTime",
          "30",
          "sun.net.httpserver.maxReqHeaderSize",
          "16384");

  /** The paths that need the describe permission on the cluster. */
  private static final Set<String> CLUSTER_PATHS = Set.of("/metrics", "/api/health");

  /** The hosts whose address no other site's DNS server controls. */
  private static final Pattern LOCAL_HOST_PATTERN =
      Pattern.compile("localhost|[0-9.]+|\\[[0-9a-f:.]+]", Pattern.CASE_INSENSITIVE);

  private final Broker broker;
  private final ConsoleQueries queries;

  private HttpListener(Broker broker) {
    this.broker = broker;
    queries = new ConsoleQueries(broker);
  }

  public static void startListener(Broker broker) throws IOException {
    SERVER_LIMITS.forEach(System.getProperties()::putIfAbsent);
    Address address =
        BrokerConfig.getListenAddress(broker.context().settings(), BrokerSettings.HTTP_PORT);
    HttpServer server;
    try {
      var socketAddress = new InetSocketAddress(address.host(), address.port());
      BrokerSecurity security = broker.context().security();
      server =
          security == null
              ? HttpServer.create(socketAddress, 0)
              : HttpSecurity.createServer(socketAddress, security);
    } catch (IOException e) {
      throw new IOException("cannot listen on HTTP address " + address + ": " + e.getMessage(), e);
    }
    server.createContext("/", new HttpListener(broker)::handleExchange);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      boolean isHead = exchange.getRequestMethod().equals("HEAD");
      HttpResponse response =
          isHead || exchange.getRequestMethod().equals("GET")
              ? routeRequest(exchange)
              : HttpResponse.ofText(405, "only GET and HEAD are supported");
      Headers headers = exchange.getResponseHeaders();
      headers.set("Allow", "GET, HEAD");
      headers.set("Cache-Control", "no-store");
      headers.set("Content-Security-Policy", CONTENT_SECURITY_POLICY);
      headers.set("Content-Type", response.contentType());
      headers.set("X-Content-Type-Options", "nosniff");
      if (response.status() == 401) {
        headers.set("WWW-Authenticate", "Basic realm=\"Seglog\", charset=\"UTF-8\"");
      }
      exchange.sendResponseHeaders(response.status(), isHead ? -1 : response.body().size());
      if (!isHead) {
        response.body().writeTo(exchange.getResponseBody());
      }
    }
  }

  private HttpResponse routeRequest(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    return switch (path) {
      case "/healthz" ->
          this.<Boolean>queryControlLoop(this::checkLoops, _ -> HttpResponse.ofText(200, "ok"));
      case "/readyz" ->
          this.<Boolean>queryControlLoop(
              callback -> callback.accept(Result.ofValue(broker.isReady())),
              ready ->
                  ready
                      ? HttpResponse.ofText(200, "ready")
                      : HttpResponse.ofText(503, "joining, catching up, or not initialized"));
      default -> authenticateAndRoute(path, exchange);
    };
  }

  private HttpResponse authenticateAndRoute(String path, HttpExchange exchange) throws IOException {
    BrokerSecurity security = broker.context().security();
    if (security == null) {
      return path.equals("/api/records") && hasForeignHost(exchange)
          ? HttpResponse.ofText(
              403,
              "without security.dir, records are shown only at localhost, an IP address or"
                  + " advertised.host")
          : routeAuthenticatedRequest(path, exchange, null);
    }
    Result<Principal> result = HttpSecurity.authenticateRequest(exchange, security);
    if (CLUSTER_PATHS.contains(path)) {
      result =
          result.flatMap(principal ->
              Result.fromRefusal(principal.checkClusterAccess(Permission.DESCRIBE))
                  .map(_ -> principal));
    }
    return result.isSuccess()
        ? routeAuthenticatedRequest(path, exchange, result.getValue())
        : HttpResponse.ofFailure(result.getFailure());
  }

  /** Any web page can make its own host name resolve to a loopback listener (DNS rebinding). */
  private boolean hasForeignHost(HttpExchange exchange) {
    String host =
        Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Host"), "")
            .replaceFirst(":\\d+$", "");
    return exchange.getHttpContext().getServer().getAddress().getAddress().isLoopbackAddress()
        && !LOCAL_HOST_PATTERN.matcher(host).matches()
        && !host.equalsIgnoreCase(
            broker.context().settings().getValue(BrokerSettings.ADVERTISED_HOST));
  }

  private HttpResponse routeAuthenticatedRequest(
      String path, HttpExchange exchange, @Nullable Principal principal) throws IOException {
    return switch (path) {
      case "/metrics" ->
          this.<MetricsPage>queryControlLoop(
              callback ->
                  callback.accept(
                      Result.ofValue(
                          MetricsPage.captureMetrics(
                              broker.controlLoop().environment().metrics(), principal))),
              page -> formatOnPlatformThread(page::formatResponse));
      case "/metrics/usage" ->
          this.<UsageReport>queryControlLoop(
              callback ->
                  UsageServices.queryUsage(
                      broker.controlLoop(), principal, UsageMetricsPage.REQUEST, callback),
              report -> formatOnPlatformThread(() -> UsageMetricsPage.formatResponse(report)));
      case "/" -> readAsset("index.html", "text/html; charset=utf-8");
      case "/console.js",
          "/activity.js",
          "/cluster.js",
          "/dom.js",
          "/groups.js",
          "/panels.js",
          "/plot.js",
          "/records.js",
          "/topics.js",
          "/usage.js" ->
          readAsset(path.substring(1), "text/javascript; charset=utf-8");
      case "/console.css" -> readAsset("console.css", "text/css; charset=utf-8");
      default ->
          path.startsWith(ConsoleApi.PATH_PREFIX)
              ? queryConsole(path, exchange, principal)
              : HttpResponse.ofText(404, "unknown path");
    };
  }

  private HttpResponse queryConsole(
      String path, HttpExchange exchange, @Nullable Principal principal) throws IOException {
    Map<String, String> parameters = new HashMap<>();
    Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), "")
        .replace('&', '\n')
        .lines()
        .map(parameter -> parameter.split("=", 2))
        .filter(parts -> parts.length == 2)
        .forEach(parts -> parameters.put(parts[0], URLDecoder.decode(parts[1], UTF_8)));
    return this.<Object>queryControlLoop(
        callback ->
            new ConsoleApi(broker.controlLoop(), queries, principal)
                .answerQuery(path, parameters, callback),
        ConsoleJson::formatResponse);
  }

  private void checkLoops(Consumer<Result<Boolean>> callback) {
    broker.<Boolean>queryDataLoops(
        (_, done) -> done.accept(true), _ -> callback.accept(Result.ofValue(true)));
  }

  private static HttpResponse readAsset(String name, String contentType) throws IOException {
    try (var stream = Objects.requireNonNull(HttpListener.class.getResourceAsStream(name))) {
      return new HttpResponse(200, contentType, ByteString.readFrom(stream));
    }
  }

  /**
   * Prometheus' library uses a {@code BufferedWriter}. On a virtual thread, each write of its first
   * 8,192 characters copies the buffer, which allocates 20 MB per page.
   */
  static synchronized HttpResponse formatOnPlatformThread(Callable<HttpResponse> formatter)
      throws IOException {
    var task = new FutureTask<>(formatter);
    Thread.ofPlatform().name("metrics-writer").daemon().start(task);
    try {
      return task.get();
    } catch (ExecutionException | InterruptedException e) {
      throw new IOException("cannot format the metrics", e);
    }
  }

  private interface Formatter<T> {
    HttpResponse formatResponse(T value) throws IOException;
  }

  /** Runs {@code query} on the control loop, and formats its value on the calling thread. */
  private <T> HttpResponse queryControlLoop(
      Consumer<Consumer<Result<T>>> query, Formatter<T> formatter) throws IOException {
    var future = new CompletableFuture<Result<T>>();
    broker.getEventLoop().execute(() -> query.accept(future::complete));
    Result<T> result =
        future
            .completeOnTimeout(
                Result.ofFailure(ErrorCode.TIMEOUT, "an event loop does not respond"),
                CONTROL_LOOP_TIMEOUT_SECONDS,
                TimeUnit.SECONDS)
            .join();
    return result.isSuccess()
        ? formatter.formatResponse(result.getValue())
        : HttpResponse.ofFailure(result.getFailure());
  }
}
