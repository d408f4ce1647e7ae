package io.lazyrep.engine.postgres.server;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileOwnerAttributeView;
import java.nio.file.attribute.UserPrincipal;
import java.nio.file.attribute.UserPrincipalNotFoundException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs PostgreSQL's programs, which refuse to run as root, with access to one directory.
 *
 * <p>An agent that runs as root starts them as {@code postgres} or {@code nobody}. That user may be
 * unable to traverse the parents of the directory. It therefore inherits a descriptor of the
 * directory and uses a path through {@code /proc/self/fd}, which needs no capability and changes
 * the permissions of no parent.
 */
final class ServerAccount {
  private final Path directory;
  private final @Nullable UserPrincipal user;

  private ServerAccount(Path directory, @Nullable UserPrincipal user) {
    this.directory = directory;
    this.user = user;
  }

  static ServerAccount select(Path directory) throws IOException {
    if (new UnixSystem().getUid() != 0) {
      return new ServerAccount(directory, null);
    }
    var users = directory.getFileSystem().getUserPrincipalLookupService();
    try {
      return new ServerAccount(directory, users.lookupPrincipalByName("postgres"));
    } catch (UserPrincipalNotFoundException exception) {
      return new ServerAccount(directory, users.lookupPrincipalByName("nobody"));
    }
  }

  /** The path under which the programs reach the child {@code name} of the directory. */
  String resolvePath(String name) {
    return user == null ? directory.resolve(name).toString() : "/proc/self/fd/9/" + name;
  }

  /** Makes the user the owner of the tree {@code root}, which root may have copied into place. */
  void grantOwnership(Path root) throws IOException {
    if (user == null) {
      return;
    }
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.toList()) {
        Files.getFileAttributeView(path, FileOwnerAttributeView.class, LinkOption.NOFOLLOW_LINKS)
            .setOwner(user);
      }
    }
  }

  /**
   * Creates a process that runs the shell commands {@code prologue} and then becomes {@code
   * command}. Its environment has none of the agent's variables but PATH.
   */
  ProcessBuilder createProcess(String prologue, List<String> command) {
    List<String> arguments = new ArrayList<>(List.of("/bin/sh", "-c"));
    if (user == null) {
      arguments.addAll(List.of(prologue + "\nexec \"$@\" </dev/null", "sh"));
    } else {
      arguments.addAll(
          List.of(
              prologue
                  + "\nuser=$1; exec 9<\"$2\"; shift 2"
                  + "\nexec setpriv --reuid=\"$user\" --regid=\"$(id -g \"$user\")\" --init-groups"
                  + " --no-new-privs \"$@\" </dev/null",
              "sh",
              user.getName(),
              directory.toString()));
    }
    arguments.addAll(command);
    ProcessBuilder builder = new ProcessBuilder(arguments).directory(directory.getRoot().toFile());
    builder.environment().keySet().retainAll(Set.of("PATH"));
    return builder.redirectErrorStream(true);
  }
}
