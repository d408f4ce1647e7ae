package io.lazyrep.engine.h2;

import io.lazyrep.core.Hashing;
import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.ParseResult;
import io.lazyrep.core.execution.Signature;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.engine.h2.dialect.Plan;
import io.lazyrep.engine.h2.types.PgType;
import java.util.List;

/** Keeps what a Parse has fixed. The only setting that affects a literal is the time zone. */
final class Signatures {
  private Signatures() {}

  static ParseResult createResult(Statement statement, Plan plan, SessionSettings settings) {
    List<Integer> parameterTypes =
        plan.getSignature().parameterTypes().stream().map(PgType::getOid).toList();
    boolean hasString = statement.text().indexOf('\'') >= 0 || statement.text().contains("$$");
    return new ParseResult(
        parameterTypes,
        new Signature(
            hashColumns(plan), List.of(), hasString ? settings.getValue("timezone") : null));
  }

  /** Throws 0A000 if the result of {@code plan} differs from the one at the Parse. */
  static void checkResultType(Statement statement, Plan plan) {
    Signature signature = statement.signature();
    if (signature != null && signature.typeHash() != hashColumns(plan)) {
      throw new SqlErrorException(SqlError.RESULT_TYPE_CHANGED);
    }
  }

  private static long hashColumns(Plan plan) {
    long hash = Signature.UNCHECKED;
    List<Plan.ResultColumn> columns = plan.getSignature().columns();
    for (Plan.ResultColumn column : columns == null ? List.<Plan.ResultColumn>of() : columns) {
      hash = Hashing.combine(Hashing.hash(hash, column.name()), column.type().getOid());
      hash = Hashing.combine(hash, column.modifier());
    }
    return hash;
  }
}
