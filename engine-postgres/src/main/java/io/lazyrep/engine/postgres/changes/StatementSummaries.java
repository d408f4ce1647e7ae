package io.lazyrep.engine.postgres.changes;

import io.lazyrep.core.large.LargeRecord;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds the DDL statements of consecutive versions of a log. */
public final class StatementSummaries {
  private static final int MAX_TOKEN_COUNT = 12;

  /** The slices of the incomplete chunk of a large transaction, and the earlier chunks' DDL. */
  private record OpenTransaction(List<byte[]> slices, List<String> summaries) {}

  private final Map<Long, OpenTransaction> openTransactions = new HashMap<>();

  /**
   * Returns the start of each statement that the next version commits. It omits those of a large
   * transaction whose first part precedes the first call.
   */
  public List<String> summarizeVersion(byte[] changes) {
    LargeRecord record = LargeRecord.decode(changes);
    if (record == null) {
      return summarizeSteps(Changes.decode(changes).steps());
    } else if (record instanceof LargeRecord.Commit commit) {
      return Optional.ofNullable(openTransactions.remove(commit.largeId()))
          .map(OpenTransaction::summaries)
          .orElse(List.of());
    } else if (record instanceof LargeRecord.Part part) {
      addPart(part);
    } else if (record instanceof LargeRecord.Retain retain) {
      openTransactions.keySet().retainAll(Arrays.stream(retain.openIds()).boxed().toList());
    }
    return List.of();
  }

  private void addPart(LargeRecord.Part part) {
    if (part.index() == 0) {
      openTransactions.put(
          part.largeId(), new OpenTransaction(new ArrayList<>(), new ArrayList<>()));
    }
    OpenTransaction transaction = openTransactions.get(part.largeId());
    if (transaction != null) {
      transaction.slices().add(part.bytes());
      if (part.end() != LargeRecord.End.NOTHING) {
        transaction.summaries().addAll(summarizeSteps(Chunks.decodeChunk(transaction.slices())));
        transaction.slices().clear();
      }
    }
  }

  private static List<String> summarizeSteps(List<Step> steps) {
    return steps.stream()
        .filter(Step.Ddl.class::isInstance)
        .map(step -> summarizeStatement(((Step.Ddl) step).sql()))
        .toList();
  }

  /** Keeps the leading keywords and names, so that no literal, such as a password, is shown. */
  private static String summarizeStatement(String sql) {
    StringBuilder summary = new StringBuilder();
    int previousEnd = 0;
    for (Token token : SqlLexer.tokenize(sql, MAX_TOKEN_COUNT)) {
      if (!token.isIdentifier() && !token.isSymbol(".") && !token.isSymbol(",")) {
        break;
      }
      summary
          .append(token.start() > previousEnd ? " " : "")
          .append(sql, token.start(), token.end());
      previousEnd = token.end();
    }
    return summary.toString().replaceAll("\\p{Cntrl}", " ").strip();
  }
}
