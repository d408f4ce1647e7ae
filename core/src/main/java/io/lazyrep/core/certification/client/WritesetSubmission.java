package io.lazyrep.core.certification.client;

import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.certification.message.WritesetCommand;
import io.lazyrep.core.codec.Codec;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.writeset.TransactionId;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Takes one writeset to its verdict. A large one goes in fragments, a few at a time, so that other
 * commands, barriers and Raft's heartbeats pass between them.
 */
final class WritesetSubmission implements CertifierClient.Submission {
  static final int FRAGMENT_BYTES = 256 << 10;

  private static final int MAX_FRAGMENTS_IN_FLIGHT = 4;
  private static final Duration UPLOAD_RETRY_DELAY = Duration.ofMillis(100);
  private static final Codec<Command.Certify> CODEC = Codec.of(Command.Certify.class);

  private final Scheduler scheduler;
  private final CommandSender sender;
  private final TransactionId id;
  private final Function<WritesetCommand, Command> wrapper;
  private final Consumer<Verdict> callback;
  private final List<CommandSender.Request> fragmentsInFlight = new ArrayList<>();

  /** The requests whose application decides the transaction. */
  private final List<CommandSender.Request> decidingRequests = new ArrayList<>(1);

  private ByteBuf encoded = Unpooled.EMPTY_BUFFER;
  private int nextOffset;
  private Cancellable retryTimer = () -> {};

  WritesetSubmission(
      Scheduler scheduler,
      CommandSender sender,
      Command.Certify command,
      long entryIntervalNanos,
      Function<WritesetCommand, Command> wrapper,
      Consumer<Verdict> callback) {
    this.scheduler = scheduler;
    this.sender = sender;
    this.id = command.id();
    this.wrapper = wrapper;
    this.callback = callback;
    if (command.writeset().estimateBytes() <= FRAGMENT_BYTES) {
      decidingRequests.add(
          sender.submit(
              wrapper.apply(command), entryIntervalNanos, result -> onResult(result, true)));
    } else {
      // A buffer that grows would hold the writeset twice.
      encoded = Unpooled.buffer((int) command.writeset().estimateBytes() + FRAGMENT_BYTES);
      CODEC.write(encoded, command);
      sendFragments();
    }
  }

  private void sendFragments() {
    while (nextOffset < encoded.writerIndex()
        && fragmentsInFlight.size() < MAX_FRAGMENTS_IN_FLIGHT) {
      int endOffset = Math.min(encoded.writerIndex(), nextOffset + FRAGMENT_BYTES);
      byte[] bytes = ByteBufUtil.getBytes(encoded, nextOffset, endOffset - nextOffset);
      boolean isLast = endOffset == encoded.writerIndex();
      CommandSender.Request request =
          sender.submit(
              wrapper.apply(new Command.Fragment(id, nextOffset, encoded.writerIndex(), bytes)),
              result -> onResult(result, isLast));
      fragmentsInFlight.add(request);
      if (isLast) {
        decidingRequests.add(request);
      }
      nextOffset = endOffset;
    }
  }

  private void onResult(CommandResult result, boolean isDeciding) {
    if (result instanceof CommandResult.Decided decided) {
      cancelRequests();
      // Only an earlier transmission could have committed an id that the window has forgotten.
      boolean isAbort =
          decided.verdict() instanceof Verdict.Expired
              && countTransmissions() == (isDeciding ? 1 : 0);
      callback.accept(
          isAbort
              ? new Verdict.Aborted(
                  Verdict.Cause.SNAPSHOT_TOO_OLD, decided.committedVersion(), "", 0)
              : decided.verdict());
    } else if (result instanceof CommandResult.UploadRejected) {
      restartUpload();
    } else {
      fragmentsInFlight.removeIf(request -> !request.isPending());
      sendFragments();
    }
  }

  private void restartUpload() {
    cancelRequests();
    nextOffset = 0;
    retryTimer = scheduler.schedule(UPLOAD_RETRY_DELAY, this::sendFragments);
  }

  private int countTransmissions() {
    return decidingRequests.stream().mapToInt(CommandSender.Request::getTransmissionCount).sum();
  }

  private void cancelRequests() {
    retryTimer.cancel();
    decidingRequests.forEach(Cancellable::cancel);
    fragmentsInFlight.forEach(Cancellable::cancel);
    fragmentsInFlight.clear();
  }

  @Override
  public boolean abandon() {
    cancelRequests();
    if (encoded.isReadable()) {
      encoded = Unpooled.EMPTY_BUFFER;
      sender.submit(new Command.CancelUpload(id), result -> {});
    }
    return countTransmissions() > 0;
  }
}
