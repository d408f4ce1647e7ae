package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.engine.postgres.analysis.CodeIndex;
import io.lazyrep.engine.postgres.pool.BackendCode;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Finds a {@code ctid} from elsewhere in the statements that routines build from data, which no
 * analysis of their code can know. Once a transaction can run such a statement, it must not both
 * use {@code ctid} in a routine and have a {@code tid} that is a literal, a parameter or stored.
 */
final class DynamicAddressCheck {
  private final Supplier<CodeIndex> codeIndex;
  private final BackendCode backendCode;
  private boolean executesData;
  private boolean readsAddress;
  private boolean hasForeignAddress;

  DynamicAddressCheck(Supplier<CodeIndex> codeIndex, BackendCode backendCode) {
    this.codeIndex = codeIndex;
    this.backendCode = backendCode;
  }

  /** Must precede each definition, whose routine the index lacks if it is temporary or new. */
  void addDefinition(CodeIndex.Reach reach) {
    backendCode.privateCodeExecutesData |= reach.executesData();
  }

  /** Must precede each statement that can run any code. */
  void addStatement(CodeIndex.Reach reach, BooleanSupplier bindsAddress) {
    if (reach.executesData() || backendCode.privateCodeExecutesData) {
      executesData = true;
      hasForeignAddress |= reach.hasForeignAddress() || bindsAddress.getAsBoolean();
      readsAddress |= reach.readsAddress();
    }
  }

  /** Returns false if the transaction must not run {@code text}, which a routine has parsed. */
  boolean acceptNestedText(String text) {
    if (!executesData) {
      return true;
    }
    CodeIndex.AddressUse use = codeIndex.get().findAddressUse(text);
    readsAddress |= use.readsAddress();
    hasForeignAddress |= use.hasForeignAddress();
    return !(readsAddress && hasForeignAddress);
  }
}
