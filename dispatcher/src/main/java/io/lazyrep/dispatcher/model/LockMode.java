package io.lazyrep.dispatcher.model;

import io.lazyrep.core.certification.message.LockName;

/** A cluster-wide lock in one of its two modes. */
public record LockMode(LockName name, boolean shared) {}
