package io.lazyrep.cli.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.cli.TestConfigs;
import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.config.Setting;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigReaderTest {
  @TempDir Path directory;
  private Path file;

  @BeforeEach
  void writeConfig() throws IOException {
    file =
        TestConfigs.write(
            directory,
            Map.of("node.drain_timeout_ms", "7", "postgres.bin_directory", "/a \"b\"\\c"));
  }

  @Test
  void readsTheFirstLineOfThePasswordFile(@TempDir Path passwordDirectory) throws IOException {
    Path password = Files.writeString(passwordDirectory.resolve("password"), "\uFEFFa b \r\n \n\n");
    assertThat(NewCluster.readPassword(password)).contains("a b ");
  }

  @Test
  void readsWhatWasWritten() {
    ClusterConfig cluster = ConfigReader.read(file);
    assertThat(cluster.getNode("dispatcher-1"))
        .isEqualTo(
            new NodeConfig(
                "dispatcher-1",
                Role.DISPATCHER,
                "127.0.0.1",
                7020,
                7021,
                7000,
                directory.resolve("data/dispatcher-1")));
    assertThat(cluster.get(NodeSettings.DRAIN_TIMEOUT)).isEqualTo(Duration.ofMillis(7));
    assertThat(cluster.settings())
        .containsEntry("postgres.bin_directory", "/a \"b\"\\c")
        .hasSize(2);
  }

  @Test
  void keepsZonesWhenTheFileIsRewritten() throws IOException {
    TestConfigs.replaceText(file, "[nodes.replica-1]", "[nodes.replica-1]\nzone = \"eu-1a\"");
    ConfigWriter.write(ConfigReader.read(file), directory);
    assertThat(ConfigReader.read(file).nodes())
        .extracting(NodeConfig::zone)
        .containsExactly("", "eu-1a", "");

    TestConfigs.replaceText(file, "eu-1a", "eu 1a");
    assertThatThrownBy(() -> ConfigReader.read(file))
        .hasMessageContaining("nodes.replica-1.zone: expected a value that matches");
  }

  @Test
  void everyCommentedDefaultIsValidAndIsTheDefault() throws IOException {
    Path defaults = TestConfigs.write(directory.resolve("defaults"), Map.of());
    Files.writeString(
        defaults, Files.readString(defaults).replaceAll("(?m)^# (\\w+\\.[\\w.]+ = )", "$1"));
    ClusterConfig cluster = ConfigReader.read(defaults);
    assertThat(cluster.settings())
        .hasSize(KnownSettings.ALL.size() - KnownSettings.INTERNAL.size());
    for (Setting<?> setting : KnownSettings.ALL) {
      assertThat((Object) cluster.get(setting)).as(setting.key()).isEqualTo(setting.defaultValue());
    }
  }

  @Test
  void acceptsFilesSavedOnWindows() throws IOException {
    ClusterConfig expected = ConfigReader.read(file);
    for (Path saved :
        List.of(file, directory.resolve("secret"), directory.resolve("owner-verifier"))) {
      Files.writeString(saved, "\uFEFF" + Files.readString(saved).replace("\n", " \r\n\r\n"));
    }
    assertThat(ConfigReader.read(file)).isEqualTo(expected);
  }

  @Test
  void namesAWrongEncoding() throws IOException {
    Files.writeString(file, Files.readString(file), StandardCharsets.UTF_16);
    assertThatThrownBy(() -> ConfigReader.read(file)).hasMessageContaining("is not UTF-8");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          port = 7070|port = 70700|nodes.replica-1.port: expected an integer from 1 to 65535, got 70700
          port = 7070|port = 7052|nodes.replica-1.port: 7052 on 127.0.0.1 is also nodes.certifier-1.port
          port = 7070|prot = 7070|nodes.replica-1.prot: unknown key
          sql_port = 7000|# none|nodes.dispatcher-1.sql_port: required key is missing
          data/replica-1|data/certifier-1|is also nodes.certifier-1.data_directory
          nodes.replica-1|nodes.db1|nodes.db1: expected certifier-N, replica-N or dispatcher-N
          nodes.replica-1|nodes.certifier-2|nodes.replica-1: a cluster needs a node of each role
          engine = "embedded"|engine = "mysql"|cluster.engine: expected a value that matches
          engine = "embedded"|engine = embedded|invalid TOML near line 8
          timeout_ms = 7|timeout_ms = -7|node.drain_timeout_ms: expected an integer of at least 0, got "-7"
          timeout_ms = 7|timeout_ms = 1.5|node.drain_timeout_ms: expected an integer
          drain_timeout_ms = 7|drain_timeout = 7|node.drain_timeout: unknown setting; expected one of [node.drain_timeout_ms
          [settings]|[setings]|setings: unknown key
          = "secret"|= "absent"|absent does not exist
          127.0.0.1|db.example.com|nodes.certifier-1.host: db.example.com is not loopback, so TLS is required
          """)
  void namesTheKeyAndTheCauseOfAMistake(String target, String replacement, String expectedMessage)
      throws IOException {
    TestConfigs.replaceText(file, target, replacement);
    assertThatThrownBy(() -> ConfigReader.read(file))
        .isInstanceOf(CommandException.class)
        .hasMessageStartingWith(file.toString())
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void allowsPlaintextBetweenMachinesOnlyOnRequest() throws IOException {
    TestConfigs.replaceText(file, "127.0.0.1", "db.example.com");
    TestConfigs.replaceText(file, "# tls.required = true", "tls.required = false");
    assertThat(ConfigReader.read(file).getNode("replica-1").host()).isEqualTo("db.example.com");
  }

  @Test
  void keepsSecretsInPrivateFiles() throws IOException {
    for (String name : List.of("secret", "owner-verifier", "password")) {
      Path secret = directory.resolve(name);
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secret)))
          .isEqualTo("rw-------");
      assertThat(file).content().doesNotContain(Files.readString(secret).strip());
    }
    Files.setPosixFilePermissions(
        directory.resolve("secret"), PosixFilePermissions.fromString("rw-r--r--"));
    assertThatThrownBy(() -> ConfigReader.read(file))
        .hasMessageContainingAll("cluster.secret_file", "chmod 600");
  }

  @Test
  void givesTheLargestClusterDistinctPortsWithinItsRange() {
    List<Integer> ports = new ArrayList<>();
    Map.of(Role.CERTIFIER, 7, Role.REPLICA, 64, Role.DISPATCHER, 16)
        .forEach(
            (role, count) -> {
              for (int number = 1; number <= count; number++) {
                ports.addAll(
                    NodePorts.list(NodePorts.createNode(role, number, "h", 7000, directory))
                        .values());
              }
              assertThatThrownBy(() -> NodePorts.createNode(role, count + 1, "h", 7000, directory))
                  .hasMessageContaining("at most " + count);
            });
    assertThat(ports).doesNotHaveDuplicates().allMatch(port -> port >= 7000 && port < 7199);
  }
}
