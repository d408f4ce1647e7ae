package io.lazyrep.engine.h2.dialect;

import io.lazyrep.engine.h2.storage.Workspace;
import io.lazyrep.engine.h2.types.PgType;
import java.util.List;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/** A statement that is ready to run, on the thread and in the scope for which it was planned. */
public interface Plan {
  /**
   * One column of a result.
   *
   * @param modifier PostgreSQL's type modifier, or -1
   */
  record ResultColumn(String name, PgType type, int modifier) {
    /** The bytes that PostgreSQL adds to every modifier. */
    public static final int MODIFIER_OFFSET = 4;

    /** H2 stores {@code character(n)} without its trailing spaces. */
    public String getPadding(Value value) {
      if (type != PgType.BPCHAR) {
        return "";
      }
      String text = value.getString();
      return " "
          .repeat(Math.max(0, modifier - MODIFIER_OFFSET - text.codePointCount(0, text.length())));
    }

    String formatH2Type() {
      int declared = modifier - MODIFIER_OFFSET;
      return type == PgType.NUMERIC && modifier >= 0
          ? TypeName.formatH2Name(type, declared >> 16, declared & 0xffff)
          : TypeName.formatH2Name(type, modifier < 0 ? -1 : declared, 0);
    }
  }

  /** {@code columns} is null for a statement that returns no rows. */
  record Signature(List<PgType> parameterTypes, @Nullable List<ResultColumn> columns) {
    public static final Signature NONE = new Signature(List.of(), null);
  }

  /**
   * What a statement produced.
   *
   * @param tag the command tag, or null for {@code SELECT} with the number of rows sent
   */
  record Result(@Nullable String tag, List<Value[]> rows) {
    public static Result ofTag(String tag) {
      return new Result(tag, List.of());
    }
  }

  Signature getSignature();

  /** Returns the command's name if a read-only transaction must reject it, and otherwise null. */
  @Nullable String getWriteCommand();

  Result execute(Workspace workspace, List<Value> parameters);

  /** Whether H2 may keep rows of the last execution in this plan. */
  default boolean retainsResults() {
    return true;
  }
}
