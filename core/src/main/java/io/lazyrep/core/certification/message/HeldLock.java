package io.lazyrep.core.certification.message;

/** One mode of one lock that a session has been granted, and has not released. */
public record HeldLock(SessionId session, LockName name, boolean shared) {}
