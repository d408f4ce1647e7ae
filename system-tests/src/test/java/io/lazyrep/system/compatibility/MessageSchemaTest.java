package io.lazyrep.system.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.VersionRange;
import io.lazyrep.transport.MessageVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Keeps rolling upgrades possible. CONTRIBUTING.md says what to do after a failure. */
class MessageSchemaTest {
  private static final VersionRange VERSIONS = MessageVersion.RANGE;
  private static final Set<String> SCHEMA = EncodedTypes.describeAll();

  @Test
  void messagesChangeOnlyWithANewVersion() throws IOException {
    Path file = getFile(VERSIONS.newestReadable());
    if (Boolean.getBoolean("lazyrep.write_message_schema")) {
      Files.write(file, SCHEMA);
    }
    String advice =
        "If message version %d is released, raise MessageVersion. Then run scripts/write-message-schema"
            .formatted(VERSIONS.newestReadable());
    Set<String> added = new TreeSet<>(SCHEMA);
    Files.readAllLines(file).forEach(added::remove);
    assertThat(added).as("new or changed types. %s", advice).isEmpty();
    assertThat(listMissingLines(file)).as("removed types. %s", advice).isEmpty();
  }

  @Test
  void everyReadableVersionIsStillUnderstood() throws IOException {
    for (int version = VERSIONS.oldestReadable(); version < VERSIONS.newestReadable(); version++) {
      assertThat(listMissingLines(getFile(version)))
          .as("types of version %d that have changed. Add a new type instead", version)
          .isEmpty();
    }
  }

  @Test
  void storedRecordsOfFormat4AreUnchanged() throws IOException {
    assertThat(listMissingLines(Path.of("src/test/resources/formats/stored-records-4.txt")))
        .as("stored types that have changed. Add a new type instead")
        .isEmpty();
  }

  @Test
  void coversMessagesInsideOtherMessages() {
    assertThat(SCHEMA)
        .contains("LogEntry = (List<LogEntry.Request> requests)", "Verdict.Cause has 0: CONFLICT")
        .anyMatch(line -> line.startsWith("ReplicaRequest has "))
        .anyMatch(line -> line.startsWith("PeerRequest has "))
        .anyMatch(line -> line.startsWith("Step has "))
        .anyMatch(line -> line.startsWith("Handshake.Hello = "));
  }

  private static List<String> listMissingLines(Path file) throws IOException {
    return Files.readAllLines(file).stream().filter(line -> !SCHEMA.contains(line)).toList();
  }

  private static Path getFile(int version) {
    return Path.of("src/test/resources/formats/messages-" + version + ".txt");
  }
}
