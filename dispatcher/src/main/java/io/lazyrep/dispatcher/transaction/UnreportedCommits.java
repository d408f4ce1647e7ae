package io.lazyrep.dispatcher.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.dispatcher.barrier.TransactionIds;
import io.lazyrep.dispatcher.model.ClusterErrors;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The writesets of a session that have committed or can still commit, and whose ReadyForQuery has
 * not been sent. Every error except 08007 promises that there is none, so the dispatcher's errors
 * pass through {@link #selectError}.
 *
 * <p>Submissions are numbered from 1. A statement group records its submissions from another event
 * loop, so the methods are synchronized.
 */
public final class UnreportedCommits {
  /** One message can contain any number of commits. An error names the newest. */
  private static final int MAX_SUBMISSIONS = 16;

  private record Submission(long number, TransactionId id) {}

  private final TransactionIds ids;
  private final Deque<Submission> submissions = new ArrayDeque<>(1);
  private final List<UnreportedCommits> members = new ArrayList<>(0);
  private long lastNumber;
  private long lastAnsweredNumber;
  private boolean isClosed;

  UnreportedCommits(TransactionIds ids) {
    this.ids = ids;
  }

  /** Records each later submission in {@code member} too, whose statement this session runs. */
  public synchronized void addMember(UnreportedCommits member) {
    members.add(member);
  }

  /** Whether this session or a member has got a FATAL error, after which nothing may commit. */
  public synchronized boolean isClosed() {
    return isClosed || members.stream().anyMatch(UnreportedCommits::isClosed);
  }

  /** Must precede the submission of {@code id}. Returns false if that is no longer allowed. */
  public synchronized boolean tryAddSubmission(TransactionId id) {
    if (isClosed) {
      return false;
    }
    for (UnreportedCommits member : members) {
      if (!member.tryAddSubmission(id)) {
        removeSubmission(id);
        return false;
      }
    }
    if (submissions.size() == MAX_SUBMISSIONS) {
      submissions.removeLast();
    }
    submissions.addFirst(new Submission(++lastNumber, id));
    return true;
  }

  /** Records that {@code id} can no longer commit. */
  public synchronized void removeSubmission(TransactionId id) {
    submissions.removeIf(submission -> submission.id().equals(id));
    members.forEach(member -> member.removeSubmission(id));
  }

  public synchronized long getLastNumber() {
    return lastNumber;
  }

  /** Whether a submission that was not aborted follows the last {@link #markAnswered}. */
  public synchronized boolean hasUnansweredSubmission() {
    return !submissions.isEmpty() && submissions.getFirst().number() > lastAnsweredNumber;
  }

  /** Records that the output buffer has a ReadyForQuery after the results of all submissions. */
  public synchronized void markAnswered() {
    lastAnsweredNumber = lastNumber;
  }

  /** Returns the argument of {@link #markReported} for the output so far. */
  public synchronized long getLastAnsweredNumber() {
    return lastAnsweredNumber;
  }

  /** Records that the socket has the answers to the submissions up to {@code number}. */
  public synchronized void markReported(long number) {
    while (!submissions.isEmpty() && submissions.getLast().number() <= number) {
      submissions.removeLast();
    }
  }

  /** Returns the error with which the session may end, and forbids further submissions. */
  public synchronized SqlError selectFatalError(SqlError cause) {
    isClosed = true;
    return selectError(cause, 0);
  }

  /** Returns {@code cause}, or 08007 if a submission after {@code afterNumber} is unreported. */
  public synchronized SqlError selectError(SqlError cause, long afterNumber) {
    List<String> unreportedIds =
        submissions.stream()
            .filter(submission -> submission.number() > afterNumber)
            .map(submission -> ids.format(submission.id()))
            .toList();
    // libpq can drop the SQLSTATE of a FATAL error. Its clients then match the text, so that must
    // not be PostgreSQL's text of 57P01, which means "not committed".
    String reason =
        cause.sqlState().equals("57P01")
            ? "a shutdown or a signal has ended the session"
            : cause.message();
    return unreportedIds.isEmpty()
        ? cause
        : ClusterErrors.createUnknownOutcome(reason, unreportedIds);
  }
}
