package io.lazyrep.cli.node;

import io.lazyrep.cli.admin.ClusterStatus;
import io.lazyrep.cli.admin.StatusJson;
import io.lazyrep.cli.node.HttpEndpoint.Response;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;

/** The read-only status page. Its script polls {@code /status.json}. */
final class StatusPage {
  private StatusPage() {}

  static void addRoutes(Map<String, HttpEndpoint.Route> routes, StatusSampler sampler)
      throws IOException {
    routes.put("/", loadResource("index.html", "text/html"));
    routes.put("/status.css", loadResource("status.css", "text/css"));
    routes.put("/status.js", loadResource("status.js", "text/javascript"));
    routes.put("/status.json", () -> sampler.requestSample().thenApply(StatusPage::formatSample));
  }

  private static HttpEndpoint.Route loadResource(String name, String contentType)
      throws IOException {
    try (InputStream input = Objects.requireNonNull(StatusPage.class.getResourceAsStream(name))) {
      Response response =
          new Response(200, contentType, new String(input.readAllBytes(), StandardCharsets.UTF_8));
      return HttpEndpoint.Route.of(() -> response);
    }
  }

  private static Response formatSample(ClusterStatus status) {
    return new Response(200, "application/json", StatusJson.format(status, true).toString());
  }
}
