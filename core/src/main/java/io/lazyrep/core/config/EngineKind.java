package io.lazyrep.core.config;

/** The database behind every replica of a cluster. */
public enum EngineKind {
  EMBEDDED,
  POSTGRES
}
