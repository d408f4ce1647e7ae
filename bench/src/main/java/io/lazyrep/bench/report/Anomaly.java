package io.lazyrep.bench.report;

import java.util.List;

/** All violations of one check: how many there were, and the first few. */
public record Anomaly(String kind, long count, List<String> examples) {}
