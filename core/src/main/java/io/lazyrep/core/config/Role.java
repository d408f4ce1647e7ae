package io.lazyrep.core.config;

/** The job of a node. */
public enum Role {
  CERTIFIER,
  REPLICA,
  DISPATCHER
}
