package io.lazyrep.dispatcher.rowcache;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.scope.TableLayout;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.pgwire.BindArguments;
import io.lazyrep.sql.SimpleSelect;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One execution of an autocommit {@link SimpleSelect}, under the schema of its barrier. */
public final class RowRead {
  private static final int MAX_BATCH_BYTES = 2048;

  final ReadTemplates templates;
  final TableLayout layout;
  final long schemaVersion;
  final SessionState state;
  final SimpleSelect select;
  final List<Integer> parameterTypes;
  final List<Operation> operations;

  /** Null for a Query message. */
  final @Nullable BindArguments arguments;

  // Set by the first lookup that finds them.
  @Nullable ReadTemplate template;
  @Nullable Row operands;

  private RowRead(
      ReadTemplates templates,
      TableLayout layout,
      long schemaVersion,
      SessionState state,
      ParsedStatement statement,
      SimpleSelect select,
      Batch batch) {
    this.templates = templates;
    this.layout = layout;
    this.schemaVersion = schemaVersion;
    this.state = state;
    this.select = select;
    parameterTypes = statement.statement().parameterTypes();
    operations = batch.getOperations();
    byte[] encoded = batch.getArguments();
    arguments = encoded == null ? null : BindArguments.decode(encoded);
  }

  /**
   * Returns null unless {@code statement}, the only execution of {@code batch}, is such a read.
   *
   * @param templates those of the statement's shape
   * @param layout that of the statement's analysis at {@code schemaVersion}
   */
  public static @Nullable RowRead create(
      ReadTemplates templates,
      TableLayout layout,
      long schemaVersion,
      SessionState stateWithoutVariables,
      ParsedStatement statement,
      Batch batch) {
    SimpleSelect select = statement.simpleSelect();
    try {
      return select == null || batch.getByteCount() > MAX_BATCH_BYTES
          ? null
          : new RowRead(
              templates, layout, schemaVersion, stateWithoutVariables, statement, select, batch);
    } catch (SqlErrorException malformedBind) {
      return null;
    }
  }
}
