package io.lazyrep.replica.engine;

import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.WritesetCommand;
import io.lazyrep.core.lease.HomeOrigin;
import io.lazyrep.core.lease.TableSet;

/** What the agent offers one transaction that runs under the lease. */
public interface HomeContext {
  long getEpoch();

  /** The tables that the transaction has leased so far. */
  TableSet getLeasedTables();

  /**
   * Admits no further request of another transaction on {@code tables}, until this one has been
   * applied, refused or aborted. It may then roll back without losing the effect of its locks.
   */
  void closeTables(TableSet tables);

  /**
   * Ends the epoch, because the transaction is pending and has lost its locks. Must precede the
   * apply of its writeset.
   */
  void reportLostLocks();

  /** Marks {@code command} as the home's. Only leased {@code lockedTables} escape certification. */
  default Command.AtHome wrap(WritesetCommand command, TableSet lockedTables) {
    return new Command.AtHome(createOrigin(lockedTables), command);
  }

  default HomeOrigin createOrigin(TableSet lockedTables) {
    return new HomeOrigin(getEpoch(), lockedTables.filter(getLeasedTables()::contains));
  }
}
