package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.sql.Token;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.Supplier;

/**
 * Bounds the steps and the recursion depth of the scanners of one text, which run on the agent's
 * event loop. A scanner reads only through the views of this class, which count each token or char
 * that it reads. So the bound holds for any algorithm, and for regular expressions.
 */
final class ScanBudget {
  private static final long MIN_STEP_COUNT = 1 << 18;
  private static final long MAX_STEP_COUNT = 1 << 22;
  private static final long STEPS_PER_CHAR = 24;
  private static final int STEPS_PER_TOKEN = 8;
  private static final int MAX_DEPTH = 64;

  private static final class ExhaustedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ExhaustedException() {
      super(null, null, false, false);
    }
  }

  private long remainingStepCount;
  private int depth;

  /** {@code charCount} is the length of the scanned text. */
  ScanBudget(long charCount) {
    remainingStepCount = Math.min(MAX_STEP_COUNT, MIN_STEP_COUNT + STEPS_PER_CHAR * charCount);
  }

  /** Returns the result of {@code scan}, or {@code worstCase} if the budget does not suffice. */
  <T> T runScan(Supplier<T> scan, T worstCase) {
    if (remainingStepCount < 0) {
      return worstCase;
    }
    try {
      return scan.get();
    } catch (ExhaustedException exception) {
      return worstCase;
    }
  }

  /** Must enclose each recursive call of a scan. */
  <T> T runNested(Supplier<T> scan) {
    if (depth == MAX_DEPTH) {
      throw new ExhaustedException();
    }
    depth++;
    try {
      return scan.get();
    } finally {
      depth--;
    }
  }

  List<Token> meterTokens(List<Token> tokens) {
    return new MeteredTokens(tokens);
  }

  CharSequence meterText(String text) {
    return new MeteredText(text);
  }

  private void countSteps(int stepCount) {
    remainingStepCount -= stepCount;
    if (remainingStepCount < 0) {
      throw new ExhaustedException();
    }
  }

  private final class MeteredTokens extends AbstractList<Token> implements RandomAccess {
    private final List<Token> tokens;

    MeteredTokens(List<Token> tokens) {
      this.tokens = tokens;
    }

    @Override
    public Token get(int index) {
      Token token = tokens.get(index);
      // A scanner can compare or copy the value.
      countSteps(STEPS_PER_TOKEN + token.value().length() / Long.SIZE);
      return token;
    }

    @Override
    public int size() {
      return tokens.size();
    }
  }

  private final class MeteredText implements CharSequence {
    private final String text;

    MeteredText(String text) {
      this.text = text;
    }

    @Override
    public char charAt(int index) {
      countSteps(1);
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      countSteps(end - start);
      return text.substring(start, end);
    }

    @Override
    public String toString() {
      countSteps(text.length());
      return text;
    }
  }
}
