package io.lazyrep.engine.postgres.capture;

import io.lazyrep.engine.postgres.apply.Applier;
import java.util.concurrent.Executor;

/**
 * What the captures of one engine run share.
 *
 * @param secret the argument without which the extraction functions refuse a call
 */
public record CaptureContext(
    Applier applier,
    KeyDeriver keyDeriver,
    RoundTripVerifier roundTripVerifier,
    RowSizeVerifier rowSizeVerifier,
    IndexKeyVerifier indexKeyVerifier,
    WalTracker walTracker,
    Executor eventLoop,
    byte[] secret) {}
