package io.lazyrep.dispatcher.freshness;

import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Looks up the analyses of statements, as one session resolves their names. */
public final class SessionAnalyses {
  /** The state of the session that decides what a name means. */
  public interface NameContext {
    SessionState getState();

    /** Returns null if its statements cannot be analyzed. */
    @Nullable String getResolutionContext();
  }

  private final AnalysisCache cache;
  private final NameContext session;

  public SessionAnalyses(AnalysisCache cache, NameContext session) {
    this.cache = cache;
    this.session = session;
  }

  /** Returns null while the analysis is being fetched. */
  public @Nullable Analysis findAnalysis(ParsedStatement statement) {
    if (statement.touchesNoTable()) {
      return new Analysis(List.of(), false);
    }
    ShapeProfile profile = findProfile(statement);
    return profile == null
        ? Analysis.UNKNOWN
        : cache.findAnalysis(profile, session.getState(), statement.statement());
  }

  /** Returns the analysis of a {@code LockProbe}, or null while it is being fetched. */
  public @Nullable Analysis findProbeAnalysis(Statement probe) {
    return cache.findProbeAnalysis(session.getState(), probe);
  }

  /** Returns null for a statement that is never analyzed. */
  public @Nullable ShapeProfile findProfile(ParsedStatement statement) {
    String context = session.getResolutionContext();
    return statement.shape() == null || context == null
        ? null
        : cache.getProfile(statement.shape(), statement.statement().parameterTypes(), context);
  }

  /**
   * Whether the analyses name every table of {@code batch}, which then changes no name's meaning.
   */
  public boolean hasKnownTables(Batch batch) {
    for (ParsedStatement statement : batch.getStatements()) {
      Analysis analysis = findAnalysis(statement);
      if (analysis == null || analysis.tables() == null) {
        return false;
      }
    }
    return true;
  }

  /** Returns every table that the analyses of {@code batch} name. */
  public List<String> findKnownTables(Batch batch) {
    return batch.getStatements().stream()
        .map(this::findAnalysis)
        .flatMap(
            analysis ->
                analysis == null || analysis.tables() == null
                    ? Stream.empty()
                    : analysis.tables().stream())
        .toList();
  }
}
