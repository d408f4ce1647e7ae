"""Finds the linters and tests, and divides them into tasks. Paths are relative to the project's root."""

import collections
import dataclasses
import pathlib
import re
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from scheduler import Task

OUTPUT_DIRECTORY = pathlib.Path("target/ci").absolute()
RELEASE_DIRECTORY = OUTPUT_DIRECTORY / "release"
CLASS_ARCHIVE_PATH = OUTPUT_DIRECTORY / "classes.jsa"
LAUNCHER_ENVIRONMENT = {"LAZYREP_LAUNCHER": str(RELEASE_DIRECTORY / "bin/lazyrep")}
# The system tests run their nodes from the release, because a class archive needs a class path of jars.
RELEASE_ENVIRONMENT = {**LAUNCHER_ENVIRONMENT, "LAZYREP_TEST_CLASS_PATH": f"{RELEASE_DIRECTORY}/lib/*",
                       "LAZYREP_JAVA_OPTIONS": f"-XX:SharedArchiveFile={CLASS_ARCHIVE_PATH}"}
PYTHON_TEST_DIRECTORY = pathlib.Path("system-tests/src/test/python")
PYTHON = ["/usr/bin/python3", "-B"]
MAVEN = ["mvn", "-B", "--no-transfer-progress"]

# The README's test command, and the modules that it runs. A class without a report fails the run.
README_TEST_ARGUMENTS = ["test", "-Dquick", "-pl", "certifier,dispatcher,replica,engine-h2", "-am"]
README_MODULES = {"core", "sql", "transport", "pgwire", "certifier", "dispatcher", "replica", "engine-h2"}
# Each starts its own servers.
LONG_CLASSES = re.compile(r"io\.lazyrep\.(system\..*|engine\.postgres\.(execution\.)?\w+)")
# The Java tasks that run again on the newest supported PostgreSQL.
NEWEST_POSTGRES_TASKS = re.compile(r"engine-postgres|system-tests\.applications\.|.*\.(OnSale|ImportFromCluster)Test$")

# journal/ci-design.md has the measurements. The on-sale offers a fixed rate, and fails on a cluster that is slower.
ON_SALE_CORE_COUNT = 8
LARGE_CORE_COUNT = 4
SMALL_CORE_COUNT = 2
LARGE_TASKS = re.compile(r"lint-java|readme|system-tests\.|python\.(shared|stalls|verification)\.")


def create_task(name: str, command: Sequence[str], environment: Mapping[str, str] | None = None) -> Task:
    core_count = LARGE_CORE_COUNT if LARGE_TASKS.match(name) else SMALL_CORE_COUNT
    return Task(name, command, core_count, OUTPUT_DIRECTORY / name, environment or {})


def create_build_task(core_count: int) -> Task:
    """It runs one short test, because concurrent Maven processes must not download the same test runner."""
    command = [*MAVEN, f"--threads={core_count}", "-Dquick", "-Dtest=ModuleDependenciesTest",
               "-Dsurefire.failIfNoSpecifiedTests=false", "-Dmaven.test.failure.ignore", "package"]
    return Task("build", command, core_count, OUTPUT_DIRECTORY / "build")


def create_class_archive_task(core_count: int) -> Task:
    command = [*PYTHON, ".ci/class_archive.py", str(RELEASE_DIRECTORY / "lib"), str(CLASS_ARCHIVE_PATH)]
    return Task("class-archive", command, min(core_count, ON_SALE_CORE_COUNT), OUTPUT_DIRECTORY / "class-archive",
                {**LAUNCHER_ENVIRONMENT, "PYTHONPATH": str(PYTHON_TEST_DIRECTORY)})


def list_tasks(newest_postgres: str) -> list[Task]:
    newest_environment = {"LAZYREP_POSTGRES_BIN": newest_postgres}
    return [*list_check_tasks(), *list_java_tasks(newest_environment), *list_python_tasks(newest_environment)]


def list_check_tasks() -> list[Task]:
    return [
        create_task("lint-java", [*MAVEN, f"--threads={LARGE_CORE_COUNT}", "-P", "lint-only", "test-compile"]),
        create_task("lint-python", [*PYTHON, "-m", "flake8"]),
        create_task("lint-shell", ["bash", "-o", "pipefail", "-c",
                                   "grep -rlZ '^#!/usr/bin/env bash' .ci bin scripts | xargs -0 shellcheck"]),
        # The other tasks use the release archive, and not the build of the quick start.
        create_task("launcher", ["bin/lazyrep", "--version"]),
        create_pytest_task("test-runner", [pathlib.Path(".ci")], {})]


class TestClass(NamedTuple):
    module: str
    qualified_name: str
    source: str


def list_test_classes() -> Iterator[TestClass]:
    for source_root in sorted(pathlib.Path().glob("*/src/test/java")):
        for path in sorted([*source_root.rglob("*Test.java"), *source_root.rglob("*IT.java")]):
            if not re.search(rf"\babstract class {path.stem}\b", source := path.read_text()):
                yield TestClass(source_root.parts[0], ".".join(path.relative_to(source_root).with_suffix("").parts), source)


def list_java_tasks(newest_environment: Mapping[str, str]) -> Iterator[Task]:
    """A long class is a task. The short classes form one task for each package."""
    yield create_maven_task("readme", README_TEST_ARGUMENTS, {})
    groups = collections.defaultdict(list)
    for test_class in list_test_classes():
        module, class_name, _ = test_class
        if module not in README_MODULES:
            group_name = class_name if LONG_CLASSES.fullmatch(class_name) else class_name.rpartition(".")[0]
            groups[module, re.sub(r"^io\.lazyrep\.(engine\.)?\w+", module, group_name)].append(test_class)
    for (module, name), classes in groups.items():
        arguments = ["test", "-Dquick", "-pl", module, "-am", f"-Dtest={','.join(each.qualified_name for each in classes)}",
                     "-Dsurefire.failIfNoSpecifiedTests=false", "-Dsystem.fork_count=1"]
        environment = RELEASE_ENVIRONMENT if module == "system-tests" else {}
        tasks = [create_maven_task(name, arguments, environment)]
        if NEWEST_POSTGRES_TASKS.match(name):
            tasks.append(create_maven_task(f"{name}@newest", arguments, {**environment, **newest_environment}))
        has_on_sale = any("BackgroundOnSale" in each.source for each in classes)
        yield from (dataclasses.replace(task, core_count=ON_SALE_CORE_COUNT) if has_on_sale else task for task in tasks)


def create_maven_task(name: str, arguments: Sequence[str], environment: Mapping[str, str]) -> Task:
    return create_task(name, [*MAVEN, *arguments, "-P", "prebuilt", "--fail-at-end", f"-DtempDir=surefire-{name}",
                              f"-Dtest.report_directory={OUTPUT_DIRECTORY / name}"], environment)


def list_python_tasks(newest_environment: Mapping[str, str]) -> Iterator[Task]:
    """A module is a task. The modules that share a cluster with equal arguments form one task."""
    environment = {**newest_environment, **RELEASE_ENVIRONMENT}
    groups = collections.defaultdict(list)
    for path in sorted(PYTHON_TEST_DIRECTORY.rglob("test_*.py")):
        name_parts = path.relative_to(PYTHON_TEST_DIRECTORY).with_suffix("").parts
        if "shared_cluster" in (source := path.read_text()):
            marker = re.search(r"mark\.cluster\((.*)", source)
            name_parts = ("shared", *re.findall(r"\w+", marker[1] if marker else ""))
        groups[".".join(["python", *name_parts])].append(path)
    for name, paths in groups.items():
        yield create_pytest_task(name, paths, environment)


def create_pytest_task(name: str, paths: Sequence[pathlib.Path], environment: Mapping[str, str]) -> Task:
    command = [*PYTHON, "-m", "pytest", "-q", f"--junitxml={OUTPUT_DIRECTORY / name}/TEST-pytest.xml",
               *map(str, paths)]
    return create_task(name, command, environment)
