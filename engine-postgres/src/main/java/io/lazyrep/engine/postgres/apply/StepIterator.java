package io.lazyrep.engine.postgres.apply;

import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.engine.postgres.changes.Changes;
import io.lazyrep.engine.postgres.changes.Step;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;

/** The steps of a batch, of which it decodes one writeset at a time. */
final class StepIterator implements Iterator<Step> {
  private final Iterator<CommittedWriteset> writesets;
  private Iterator<Step> steps = Collections.emptyIterator();
  private boolean hasSeenTruncation;

  StepIterator(List<CommittedWriteset> batch) {
    writesets = batch.iterator();
  }

  @Override
  public boolean hasNext() {
    while (!steps.hasNext() && writesets.hasNext()) {
      steps = Changes.decode(writesets.next().changes()).steps().iterator();
    }
    return steps.hasNext();
  }

  @Override
  public Step next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    Step step = steps.next();
    hasSeenTruncation |= step instanceof Step.Truncate;
    return step;
  }

  boolean hasSeenTruncation() {
    return hasSeenTruncation;
  }
}
