package io.lazyrep.cli.transfer;

import io.lazyrep.engine.postgres.importer.ChangeTranslator;
import io.lazyrep.engine.postgres.importer.SourcePublication;
import io.lazyrep.engine.postgres.importer.StagingDatabase;
import io.lazyrep.engine.postgres.importer.ViewVersions;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Repeats the source's refreshes of materialized views. The copy runs each query once, and the
 * cluster receives its rows.
 */
record ViewRefresher(
    ImportDirectory directory,
    SourcePublication publication,
    StagingDatabase database,
    ChangeTranslator translator,
    ChangeFollower follower,
    ImportCommitter committer) {

  /** Afterwards no view is older than the source's was before this call. */
  void refreshChangedViews() throws IOException {
    Map<String, String> imported =
        directory.readRecord(ViewVersions.class).map(ViewVersions::versionsByName).orElse(Map.of());
    Map<String, String> current = publication.readViewVersions().versionsByName();
    if (current.equals(imported)) {
      return;
    }
    follower.catchUp();
    Predicate<String> isUnpopulated = view -> ViewVersions.UNPOPULATED.equals(current.get(view));
    // The unpopulated views come last, because another view can have read them before.
    List<String> views =
        database.getMaterializedViews().listViews().stream()
            .filter(view -> !Objects.equals(current.get(view), imported.get(view)))
            .sorted(Comparator.comparing(isUnpopulated::test))
            .toList();
    Set<String> staleViews = new HashSet<>(views);
    for (String view : views) {
      System.out.println("Refreshing materialized view " + view);
      if (isUnpopulated.test(view)) {
        commitChanges(ChangeTranslator.translateUnpopulatedView(view));
      } else {
        refreshWithInputs(view, staleViews);
        translator.translateViewRows(view, this::commitChanges);
      }
    }
    directory.writeRecord(ViewVersions.class, new ViewVersions(current));
  }

  /** pg_depend omits what a function reads, so a refresh that has read a stale view is repeated. */
  private void refreshWithInputs(String view, Set<String> staleViews) throws IOException {
    boolean isStale = staleViews.remove(view);
    while (isStale) {
      List<String> inputs = database.getMaterializedViews().refreshView(view);
      isStale = inputs.stream().anyMatch(staleViews::contains);
      for (String input : inputs) {
        refreshWithInputs(input, staleViews);
      }
    }
  }

  private void commitChanges(byte[] changes) throws IOException {
    committer.commitChanges(committer.getPosition(), changes);
  }
}
