package io.lazyrep.system.applications;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The complete state of a database as text that is equal for equal databases. */
final class Dumps {
  private Dumps() {}

  /**
   * Returns the lines of {@code pg_dump arguments}, without comments and psql commands, and with
   * the rows of each table sorted, because their physical order is unspecified.
   */
  static List<String> dumpCanonically(ApplicationCluster cluster, String... arguments) {
    List<String> lines = new ArrayList<>();
    int firstRowIndex = -1;
    for (String line : removeFillFactor(cluster.runClient("pg_dump", arguments)).lines().toList()) {
      if (firstRowIndex < 0) {
        if (!line.isEmpty() && !line.startsWith("--") && !line.startsWith("\\")) {
          lines.add(line);
        }
        firstRowIndex = line.startsWith("COPY ") ? lines.size() : -1;
      } else if (line.equals("\\.")) {
        Collections.sort(lines.subList(firstRowIndex, lines.size()));
        firstRowIndex = -1;
      } else {
        lines.add(line);
      }
    }
    return lines;
  }

  /** Removes the storage parameter that a cluster gives new tables from a dump or a description. */
  static String removeFillFactor(String output) {
    return output.replace("\nWITH (fillfactor='80')", "").replace("Options: fillfactor=80\n", "");
  }
}
