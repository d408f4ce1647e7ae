package io.lazyrep.dispatcher.rowcache;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The latest templates of one statement shape on one event loop. A schema change ends them. */
public final class ReadTemplates {
  private static final int MAX_COUNT = 16;

  /** A template costs more than it gains for a shape that runs only a few times. */
  private static final int MIN_EXECUTION_COUNT = 4;

  private final List<ReadTemplate> templates = new ArrayList<>(0);
  private long schemaVersion;
  private int executionCount;

  @Nullable ReadTemplate findTemplate(RowRead read) {
    for (int index = 0; schemaVersion == read.schemaVersion && index < templates.size(); index++) {
      if (templates.get(index).matches(read)) {
        return templates.get(index);
      }
    }
    return null;
  }

  /** Counts an execution without a template, and returns whether it should create one. */
  boolean recordExecution() {
    return ++executionCount % MIN_EXECUTION_COUNT == 0;
  }

  void addTemplate(ReadTemplate template, long templateSchemaVersion) {
    if (templateSchemaVersion != schemaVersion) {
      templates.clear();
      schemaVersion = templateSchemaVersion;
    } else if (templates.size() == MAX_COUNT) {
      templates.remove(0);
    }
    templates.add(template);
  }

  void removeTemplate(ReadTemplate template) {
    templates.remove(template);
  }
}
