package io.lazyrep.dispatcher.session;

import io.lazyrep.core.execution.Credentials;
import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.execution.ReplicaResponse;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.barrier.BarrierBatcher;
import io.lazyrep.dispatcher.barrier.VersionVector;
import io.lazyrep.dispatcher.routing.ReplicaPool;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** The password verifiers of the current schema version. Role changes are schema changes. */
public final class VerifierCache {
  private static final int MAX_ENTRIES = 1024;

  private final ReplicaPool replicas;
  private final VersionVector versions;
  private final BarrierBatcher barriers;

  /** Unknown users are cached too, so that response time does not reveal which users exist. */
  private final Map<String, Optional<Credentials>> verifiers = new HashMap<>();

  private long schemaVersion;

  public VerifierCache(ReplicaPool replicas, VersionVector versions, BarrierBatcher barriers) {
    this.replicas = replicas;
    this.versions = versions;
    this.barriers = barriers;
  }

  /** Gives {@code callback} the verifier as of this call, or nothing if the user cannot log in. */
  public Cancellable fetchVerifier(String user, Consumer<Optional<Credentials>> callback) {
    List<Cancellable> pending = new ArrayList<>(2);
    pending.add(
        barriers.await(
            () -> {
              if (schemaVersion != versions.getGlobalSchemaVersion()
                  || verifiers.size() >= MAX_ENTRIES) {
                schemaVersion = versions.getGlobalSchemaVersion();
                verifiers.clear();
              }
              Optional<Credentials> cached = verifiers.get(user);
              if (cached == null) {
                pending.add(requestVerifier(user, schemaVersion, callback));
              } else {
                callback.accept(cached);
              }
            }));
    return () -> pending.forEach(Cancellable::cancel);
  }

  private Cancellable requestVerifier(
      String user, long requiredVersion, Consumer<Optional<Credentials>> callback) {
    return replicas.lookUp(
        requiredVersion,
        requestId -> new ReplicaRequest.FetchVerifier(requestId, requiredVersion, user),
        ReplicaResponse.Verifier.class,
        reply -> {
          Optional<Credentials> verifier = Optional.ofNullable(reply.credentials());
          if (requiredVersion == schemaVersion
              && verifier.map(Credentials::isCacheable).orElse(true)) {
            verifiers.put(user, verifier);
          }
          callback.accept(verifier);
        });
  }
}
