package io.lazyrep.system.support;

import static org.assertj.core.api.Assertions.assertThat;

/** How an external program ended. */
public record ProgramResult(int exitCode, String stdout, String stderr) {
  /** Returns the standard output, or fails with all output unless the exit code is 0. */
  public String requireSuccess() {
    assertThat(exitCode).as("exit code; stdout:%n%s%nstderr:%n%s", stdout, stderr).isZero();
    return stdout;
  }

  /** Asserts a nonzero exit code, and a message with {@code expectedText} and no stack trace. */
  public void requireFailure(String expectedText) {
    assertThat(exitCode).as("exit code; stdout:%n%s", stdout).isNotZero();
    assertThat(stderr).contains(expectedText).doesNotContain("\tat ");
  }
}
