package io.lazyrep.engine.postgres.importer;

import io.lazyrep.core.Hashing;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A hash of each definition that an import copies, which logical decoding does not follow. */
public record SchemaFingerprint(Map<String, Long> hashesByObject) {
  private static final Pattern ENTRY_HEADER =
      Pattern.compile("-- Name: (.*); Type: (.*?); Schema: (.*?); Owner: .*");

  /** What differs between dumps of one schema, and the identities that the import itself sets. */
  private static final Pattern IGNORED_LINE =
      Pattern.compile(
          "|--|-- (Dumped|PostgreSQL database dump) .*|\\\\(un)?restrict \\w+"
              + "|ALTER TABLE ONLY .* REPLICA IDENTITY .*;");

  private static final Pattern CUTOVER_TRIGGER =
      Pattern.compile("TRIGGER .* " + SourcePublication.CUTOVER_NAME + " in schema .*");

  /**
   * {@code script} is the plain output of pg_dump. Each of {@code serverDefaults} has the form
   * {@code name=value}.
   */
  static SchemaFingerprint computeHashes(
      String script,
      List<String> roleStatements,
      List<String> serverDefaults,
      boolean hasLargeObjects) {
    Map<String, Long> hashes = new TreeMap<>();
    String object = "the settings of pg_dump";
    for (String line : script.lines().toList()) {
      Matcher header = ENTRY_HEADER.matcher(line);
      if (header.matches()) {
        String schema = header.group(3).equals("-") ? "" : " in schema " + header.group(3);
        object = header.group(2) + " " + header.group(1) + schema;
      }
      if (!IGNORED_LINE.matcher(line).matches()) {
        hashes.put(object, Hashing.hash(hashes.getOrDefault(object, 0L), line));
      }
    }
    hashes.remove("EVENT TRIGGER " + SourcePublication.NAME);
    hashes.remove("EVENT TRIGGER " + SourcePublication.CUTOVER_NAME);
    hashes.keySet().removeIf(CUTOVER_TRIGGER.asMatchPredicate());
    hashes.put(
        "the roles or their settings",
        Hashing.hash(0, String.join(";", roleStatements.stream().sorted().toList())));
    for (String setting : serverDefaults) {
      hashes.put(
          "the server's default for " + setting.substring(0, setting.indexOf('=')),
          Hashing.hash(0, setting));
    }
    hashes.put("large objects", hasLargeObjects ? 1L : 0L);
    return new SchemaFingerprint(hashes);
  }

  /** Returns the objects that were created, changed or dropped. */
  public List<String> listChangedObjects(SchemaFingerprint later) {
    return Stream.concat(hashesByObject.keySet().stream(), later.hashesByObject.keySet().stream())
        .distinct()
        .filter(name -> !Objects.equals(hashesByObject.get(name), later.hashesByObject.get(name)))
        .sorted()
        .toList();
  }
}
