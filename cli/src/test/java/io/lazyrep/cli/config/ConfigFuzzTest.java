package io.lazyrep.cli.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lazyrep.cli.TestConfigs;
import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.fuzz.Mutator;
import io.lazyrep.core.storage.RecordFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.lifecycle.AfterProperty;

class ConfigFuzzTest {
  private static final List<String> VALUES =
      List.of(
          "\"\"",
          "\"\\u0000\"",
          "\"\\uD800\"",
          "\"/\"",
          "\"..\"",
          "\"/dev/zero\"",
          "-1",
          "0",
          "99999999999999999999",
          "1e999",
          "nan",
          "true",
          "[]",
          "{}",
          "{a = 1}",
          "1979-05-27",
          "1979-13-45T99:00:00Z",
          "0x",
          "'''",
          "[".repeat(20_000),
          "{a=".repeat(20_000),
          "9".repeat(5000));

  private static final List<String> LINES =
      List.of(
          "[nodes]",
          "[nodes.replica-0]",
          "[nodes.replica-99999999999999999999]",
          "[[settings]]",
          "[settings.tls]",
          "[cluster.id]",
          "a.".repeat(20_000) + "a = 1",
          "tls.directory = \"\\u0000\"",
          "tls.directory = \"tls\"",
          "\"\" = 1");

  private final Path directory = Files.createTempDirectory("lazyrep-fuzz-");
  private final Path file = TestConfigs.write(directory, Map.of("node.drain_timeout_ms", "100"));
  private final List<String> validLines =
      Files.readString(file)
          .lines()
          .filter(line -> !line.startsWith("#") && !line.isBlank())
          .toList();

  ConfigFuzzTest() throws IOException {}

  @AfterProperty
  void deleteFiles() throws IOException {
    RecordFiles.deleteTree(directory);
  }

  @Property(tries = 3000)
  void readsEveryFileOrNamesItInAMessage(@ForAll Random random) throws IOException {
    List<String> lines = new ArrayList<>(validLines);
    int index = random.nextInt(lines.size());
    if (random.nextBoolean()) {
      lines.set(
          index,
          lines.get(index).split("=", -1)[0] + "= " + VALUES.get(random.nextInt(VALUES.size())));
    } else if (random.nextBoolean()) {
      lines.add(index + 1, LINES.get(random.nextInt(LINES.size())));
    }
    byte[] bytes = String.join("\n", lines).getBytes(StandardCharsets.UTF_8);
    Files.write(file, random.nextInt(3) == 0 ? Mutator.mutateBytes(bytes, random) : bytes);

    Throwable failure = catchThrowable(() -> ConfigReader.read(file));
    if (failure != null) {
      assertThat(failure)
          .isInstanceOf(CommandException.class)
          .hasMessageContaining(file.toString());
    }
  }
}
