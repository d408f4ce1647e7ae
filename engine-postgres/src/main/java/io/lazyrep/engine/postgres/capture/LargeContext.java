package io.lazyrep.engine.postgres.capture;

import io.lazyrep.engine.postgres.apply.EarlyApplier;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.replica.engine.EngineContext;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * What the large transactions of one replica share.
 *
 * @param directory for temporary files
 * @param thresholdBytes the size of row events above which a transaction is large
 * @param ddlThresholdBytes the {@link DdlWork} above which a schema change is large too
 * @param bytesPerSecond limits the transfer of one transaction while others commit
 */
public record LargeContext(
    EarlyApplier.Membership membership,
    Path directory,
    long thresholdBytes,
    long ddlThresholdBytes,
    long bytesPerSecond) {
  /** Runs the blocking work. Each transaction has a few tasks at a time. */
  static final Executor WORKERS =
      Executors.newCachedThreadPool(
          task -> {
            Thread thread = new Thread(task, "large-transaction");
            thread.setDaemon(true);
            return thread;
          });

  public static LargeContext create(EngineContext context) {
    return new LargeContext(
        new EarlyApplier.Membership(context.node().id(), context.reactor(), context.certifier()),
        context.directory(),
        context.cluster().get(PostgresSettings.LARGE_TRANSACTION_KB) * 1024L,
        context.cluster().get(PostgresSettings.LARGE_DDL_KB) * 1024L,
        (long) context.cluster().get(PostgresSettings.LARGE_TRANSFER_MB) << 20);
  }
}
