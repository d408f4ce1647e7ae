package io.lazyrep.cli.admin;

import io.lazyrep.cli.admin.Traffic.Conflicts;
import io.lazyrep.cli.admin.Traffic.Interval;
import io.lazyrep.core.config.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The sum of all dispatchers' traffic.
 *
 * @param history newest first
 * @param conflicts the tables with the most recent conflicts first
 * @param missingIds the dispatchers that did not answer, which makes every figure partial
 */
public record ClusterTraffic(
    List<Sum> history, List<Map.Entry<String, Conflicts>> conflicts, List<String> missingIds) {
  /**
   * One interval of all dispatchers.
   *
   * @param isPartial whether a dispatcher is missing, or has started since
   */
  public record Sum(Interval interval, boolean isPartial) {}

  private static final Comparator<Conflicts> RANKING =
      Comparator.comparingLong(Conflicts::recentCount)
          .thenComparingLong(Conflicts::recentRetryCount)
          .thenComparingLong(Conflicts::totalCount)
          .reversed();

  public static ClusterTraffic sum(ClusterStatus status) {
    List<ClusterStatus.Node> dispatchers = status.getNodes(Role.DISPATCHER);
    List<String> missingIds = new ArrayList<>();
    List<List<Interval>> intervalsByAge = new ArrayList<>();
    Map<String, Conflicts> conflicts = new TreeMap<>();
    for (ClusterStatus.Node dispatcher : dispatchers) {
      Traffic traffic = dispatcher.findTraffic();
      if (traffic == null) {
        missingIds.add(dispatcher.config().id());
        continue;
      }
      for (int index = 0; index < traffic.intervals().size(); index++) {
        if (index == intervalsByAge.size()) {
          intervalsByAge.add(new ArrayList<>());
        }
        intervalsByAge.get(index).add(traffic.intervals().get(index));
      }
      traffic
          .conflicts()
          .forEach((table, counts) -> conflicts.merge(table, counts, Conflicts::add));
    }
    mergeUnqualifiedNames(conflicts);
    return new ClusterTraffic(
        intervalsByAge.stream()
            .map(
                intervals ->
                    new Sum(
                        intervals.stream().reduce(Interval::add).orElseThrow(),
                        intervals.size() < dispatchers.size()))
            .toList(),
        conflicts.entrySet().stream().sorted(Map.Entry.comparingByValue(RANKING)).toList(),
        missingIds);
  }

  /** A dispatcher knows the schema of a name in a statement only after a commit to that table. */
  private static void mergeUnqualifiedNames(Map<String, Conflicts> conflicts) {
    Map<String, List<String>> qualifiedNames =
        conflicts.keySet().stream()
            .filter(table -> table.contains(".") && !table.contains(" or "))
            .collect(Collectors.groupingBy(table -> table.substring(table.indexOf('.') + 1)));
    qualifiedNames.forEach(
        (name, tables) -> {
          Conflicts counts = tables.size() == 1 ? conflicts.remove(name) : null;
          if (counts != null) {
            conflicts.merge(tables.get(0), counts, Conflicts::add);
          }
        });
  }

  /** Is empty if no dispatcher has answered. */
  public Optional<Interval> findLatest() {
    return history.stream().findFirst().map(Sum::interval);
  }
}
