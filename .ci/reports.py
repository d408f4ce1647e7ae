"""Reads the JUnit reports of tasks, and summarizes their failures."""

import dataclasses
import re
import textwrap
from collections.abc import Sequence
from xml.etree import ElementTree

from scheduler import Result

# A CI service may keep only the end of the output.
MAX_SUMMARY_LINE_COUNT = 110
MAX_LINE_LENGTH = 400
LOG_LINE_COUNT = 30
# The frames of test code, in a Java stack trace and in a pytest report.
TEST_FRAME = re.compile(r"^\s*at (io\.lazyrep\.\S*(?:Test|IT)\b.*)|^(\S*test_\w+\.py:\d+):", re.M)


@dataclasses.dataclass(frozen=True)
class Failure:
    title: str
    # The most important line is the first.
    lines: Sequence[str]


@dataclasses.dataclass(frozen=True)
class TestCase:
    class_name: str
    name: str
    seconds: float
    # passed, failed, skipped or xfailed
    outcome: str
    failure_lines: Sequence[str]


def read_test_cases(result: Result) -> list[TestCase]:
    cases = []
    for path in sorted(result.task.output_directory.glob("TEST-*.xml")):
        try:
            for suite in ElementTree.parse(path).iter("testsuite"):
                cases += (parse_test_case(element, suite.get("name", "")) for element in suite.iter("testcase"))
        except ElementTree.ParseError as error:
            cases.append(TestCase(path.stem, "report", 0, "failed", [f"the report is not valid XML: {error}"]))
    return cases


def parse_test_case(element: ElementTree.Element, suite_name: str) -> TestCase:
    class_name = element.get("classname", "")
    # jqwik reports a class without its package.
    if suite_name.endswith(f".{class_name}"):
        class_name = suite_name
    lines = [line for child in element if child.tag in ("failure", "error") for line in describe_error(child)]
    skip = element.find("skipped")
    outcome = "failed" if lines else "passed" if skip is None else "xfailed" if skip.get("type") == "pytest.xfail" else "skipped"
    return TestCase(class_name, element.get("name", ""), float(element.get("time", 0)), outcome, lines)


def describe_error(element: ElementTree.Element) -> list[str]:
    """Returns the start of the message, the causes, the test's line, the end of the message, and then its middle."""
    trace = element.text or ""
    message = " ".join(filter(None, [element.get("type"), element.get("message") or trace]))
    message_lines = textwrap.wrap(" ".join(message.split()), MAX_LINE_LENGTH) or ["no message"]
    causes = re.findall(r"^Caused by: .*", trace, re.M)
    frames = [f"at {java_frame or python_frame}" for java_frame, python_frame in TEST_FRAME.findall(trace)[:2]]
    end_lines = [f"... {line}" for line in message_lines[2:][-2:]]
    return [*message_lines[:2], *causes, *frames, *end_lines, *(f"(middle) {line}" for line in message_lines[2:-2])]


def list_failures(result: Result, cases: Sequence[TestCase]) -> list[Failure]:
    failures = [Failure(f"{result.task.name}: {case.class_name.rpartition('.')[2]}.{case.name}", case.failure_lines)
                for case in cases if case.outcome == "failed"]
    if result.exit_code is None or (result.exit_code != 0 and not failures):
        reason = "timeout" if result.exit_code is None else f"exit code {result.exit_code}"
        log_lines = result.task.log_path.read_text(errors="replace").splitlines()
        error_lines = [line for line in log_lines if re.match(r"\[ERROR\] \S|\[WARNING\] /", line)]
        failures.append(Failure(f"{result.task.name}: {reason}", error_lines[:LOG_LINE_COUNT] or log_lines[-LOG_LINE_COUNT:]))
    return failures


def format_failures(failures: Sequence[Failure]) -> list[str]:
    """Names every failure, and divides the rest of MAX_SUMMARY_LINE_COUNT among their details."""
    detail_line_count = max(0, MAX_SUMMARY_LINE_COUNT // max(1, len(failures)) - 1)
    return [line[:MAX_LINE_LENGTH + 20] for failure in failures
            for line in [f"FAILED {failure.title}", *(f"    {line}" for line in failure.lines[:detail_line_count])]]
