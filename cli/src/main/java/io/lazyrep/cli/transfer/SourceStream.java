package io.lazyrep.cli.transfer;

import io.lazyrep.cli.admin.Polling;
import io.lazyrep.engine.postgres.importer.decoding.SourceMessage;
import io.lazyrep.engine.postgres.importer.decoding.SourceTable;
import io.lazyrep.engine.postgres.importer.decoding.SpoolPosition;
import io.lazyrep.engine.postgres.importer.decoding.SpoolReader;
import io.lazyrep.engine.postgres.importer.decoding.SpoolWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The row changes and truncations of the source, from one marker to the next. */
final class SourceStream implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final SpoolWriter writer;
  private final SpoolReader reader;
  private final Map<Long, SourceTable> tables;

  SourceStream(
      SpoolWriter writer, Path directory, SpoolPosition position, List<SourceTable> tables) {
    this.writer = writer;
    this.reader = new SpoolReader(directory, position);
    this.tables = tables.stream().collect(Collectors.toMap(SourceTable::oid, table -> table));
  }

  /** Waits for the next change. Returns null instead at the marker with {@code content}. */
  @Nullable SourceMessage readBeforeMarker(String content) throws IOException {
    while (true) {
      SourceMessage message = reader.readNext();
      if (message == null) {
        writer.requireRunning();
        Polling.sleep(POLL_INTERVAL);
      } else if (message instanceof SourceMessage.Relation relation) {
        checkRelation(relation);
      } else if (!(message instanceof SourceMessage.Marker marker)) {
        return message;
      } else if (marker.content().equals(content)) {
        return null;
      }
    }
  }

  /** Passes each change before the marker with {@code content} to {@code consumer}. */
  void scanUntilMarker(String content, Consumer<SourceMessage> consumer) throws IOException {
    for (SourceMessage message = readBeforeMarker(content);
        message != null;
        message = readBeforeMarker(content)) {
      consumer.accept(message);
    }
  }

  private void checkRelation(SourceMessage.Relation relation) throws IOException {
    SourceTable table = getTable(relation.oid());
    if (!relation.equals(
        new SourceMessage.Relation(
            table.oid(), table.name(), table.listColumnNames(), table.keyFields()))) {
      throw ImportState.Schema.createTableFailure(table);
    }
  }

  SourceTable getTable(long oid) {
    return Objects.requireNonNull(tables.get(oid), () -> "table " + oid + " is not imported");
  }

  SpoolPosition getPosition() {
    return reader.getPosition();
  }

  /** As in {@link SpoolReader#getTransactionId}. */
  int getTransactionId() {
    return reader.getTransactionId();
  }

  void seekTo(SpoolPosition position) throws IOException {
    reader.seekTo(position);
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }
}
