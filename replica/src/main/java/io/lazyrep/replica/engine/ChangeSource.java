package io.lazyrep.replica.engine;

import io.lazyrep.core.changestream.ChangeStreamRequest;
import io.lazyrep.core.changestream.ChangeStreamResponse;
import io.lazyrep.core.writeset.CommittedWriteset;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An engine's resources for one consumer of the change stream. They end with the engine's run. */
public interface ChangeSource {
  /** What a stream needs from the agent. Its methods block, and an interrupt ends the stream. */
  interface Context {
    LogReader openLog(long firstVersion);

    /** Returns an empty part of the stream's memory. */
    StreamMemory createMemory();

    /** Returns the applied version, once that is at least {@code version}. */
    long awaitApplied(long version) throws InterruptedException;

    /** Waits while the consumer is behind. */
    void sendChanges(ChangeStreamResponse.Changes changes) throws InterruptedException;

    /** Like {@link #sendChanges}, for bytes that end inside the message of a row. */
    void sendFragment(ChangeStreamResponse.Changes changes) throws InterruptedException;
  }

  /** Reads consecutive writesets. Each has memory for its decoding, until the next is read. */
  interface LogReader extends AutoCloseable {
    /** Returns null unless the next writeset has arrived. */
    @Nullable CommittedWriteset pollWriteset() throws InterruptedException;

    /** Throws {@link LostVersionException} if the log no longer has the next writeset. */
    CommittedWriteset takeWriteset() throws InterruptedException;

    @Override
    void close();
  }

  /** The cluster no longer has a version that the stream needs. */
  final class LostVersionException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public final long version;

    /** False if a certifier has not answered. */
    public final boolean isCertain;

    public LostVersionException(long version, boolean isCertain) {
      super("no certifier that answers has version " + version);
      this.version = version;
      this.isCertain = isCertain;
    }
  }

  /**
   * Returns the id of a snapshot that transactions can import until {@link #close}. The agent calls
   * it on its event loop, and applies nothing meanwhile.
   */
  CompletableFuture<String> exportSnapshot();

  /**
   * Decodes the log on the calling thread, until it throws. {@link EngineUnavailableException}
   * means that another replica may continue, and {@code SqlErrorException} that none can.
   */
  void streamChanges(ChangeStreamRequest.Start request, Context context)
      throws InterruptedException;

  /** Called on the agent's event loop. */
  void close();
}
