"""Marks the test of an open bug."""

import functools
import re

import pytest


class KnownIssueError(Exception):
    """A test has failed with the symptom of its open bug."""


def known_issue(symptom, race=None):
    """Expects an assertion to fail with a message whose start matches the regular expression `symptom`.

    Any other failure fails the test. So does a pass, unless `race` says why the bug does not show in every run.
    """
    def decorate(test):
        @functools.wraps(test)
        def run_test(*arguments, **fixtures):
            try:
                test(*arguments, **fixtures)
            except (AssertionError, pytest.fail.Exception) as error:
                # pytest appends the failed expression to the message.
                message = " ".join(str(error).split("\nassert ")[0].split())
                if re.match(symptom, message):
                    raise KnownIssueError(message) from error
                raise

        reason = f"known issue; {race}" if race else "known issue"
        return pytest.mark.xfail(raises=KnownIssueError, strict=race is None, reason=reason)(run_test)

    return decorate
