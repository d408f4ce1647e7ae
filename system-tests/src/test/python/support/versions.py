"""Runs a test on the oldest and the newest supported PostgreSQL."""

import os

import pytest

on_both_versions = pytest.mark.parametrize("version", ["default", "newest"])


def select_version(version):
    """Returns the cluster settings for a value of the parameter of `on_both_versions`."""
    return {"postgres.bin_directory": os.environ["LAZYREP_POSTGRES_BIN"]} if version == "newest" else {}
