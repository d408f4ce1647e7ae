package io.lazyrep.engine.postgres.extension;

import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.core.runtime.Protocol;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.schema.SessionSettings;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Asks every replica whether it can repeat the creation or update of a listed extension. */
public final class ExtensionSurvey {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** {@code defaultVersion} is the one that the origin's server has. */
  public record Question(String name, String defaultVersion) {}

  /** {@code problem} completes a sentence that starts with the replica's id, or is empty. */
  public record Answer(String problem) {}

  private static final Protocol<Question, Answer> PROTOCOL =
      new Protocol<>("extension-survey", Question.class, Answer.class);

  private ExtensionSurvey() {}

  /** {@code connectors} returns null before the first start of the server. */
  public static void serveAnswers(Reactor reactor, Supplier<@Nullable Connector> connectors) {
    reactor.serve(
        PROTOCOL,
        () ->
            (link, question) ->
                findProblem(connectors.get(), question)
                    .exceptionally(failure -> "has no running server")
                    .thenAccept(problem -> link.send(new Answer(problem))));
  }

  /** Returns a future of the problems of {@code replicas} in one sentence, or an empty string. */
  public static CompletableFuture<String> askReplicas(
      Reactor reactor, List<NodeConfig> replicas, Question question) {
    List<CompletableFuture<String>> problems =
        replicas.stream().map(replica -> askReplica(reactor, replica.id(), question)).toList();
    return CompletableFuture.allOf(problems.toArray(CompletableFuture[]::new))
        .thenApply(
            answered ->
                problems.stream()
                    .map(CompletableFuture::join)
                    .filter(problem -> !problem.isEmpty())
                    .collect(Collectors.joining("; ")));
  }

  private static CompletableFuture<String> askReplica(
      Reactor reactor, String replicaId, Question question) {
    CompletableFuture<String> problem = new CompletableFuture<>();
    Cancellable timer = reactor.schedule(TIMEOUT, () -> problem.complete("does not answer"));
    Cancellable connection =
        reactor.connect(
            PROTOCOL,
            replicaId,
            new LinkHandler<>() {
              @Override
              public void onOpen(Link<Question> link) {
                link.send(question);
              }

              @Override
              public void onMessage(Link<Question> link, Answer answer) {
                problem.complete(answer.problem());
              }
            });
    return problem.thenApply(
        text -> {
          timer.cancel();
          connection.cancel();
          return text.isEmpty() ? "" : replicaId + " " + text;
        });
  }

  private static CompletableFuture<String> findProblem(
      @Nullable Connector connector, Question question) {
    return CompletableFuture.completedFuture(question)
        .thenCompose(
            asked ->
                Objects.requireNonNull(connector)
                    .useSuperuserConnection(
                        SessionSettings.createAgentSettings(),
                        connection ->
                            connection.query(
                                "SELECT lazyrep_internal.find_extension_problem($1::text, $2::text)",
                                asked.name(),
                                asked.defaultVersion())))
        .thenApply(
            result -> Objects.requireNonNullElse(result.getOnlyRow().getNullableString(0), ""));
  }
}
