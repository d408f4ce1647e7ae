package io.lazyrep.certifier.state;

import io.lazyrep.core.lease.LeaseGrant;
import io.lazyrep.core.lease.TableSet;
import java.util.ArrayList;
import java.util.List;

/** The latest grants of the lease, oldest first. It is immutable. */
record GrantHistory(List<LeaseGrant> grants) {
  static final GrantHistory EMPTY = new GrantHistory(List.of());

  /** Beyond this many, the oldest grants count as one of all tables to an unknown home. */
  static final int MAX_GRANT_COUNT = 32;

  /** The new grant replaces those of the same home that it covers. */
  GrantHistory addGrant(long committedVersion, String homeId, TableSet tables) {
    if (tables.isEmpty()) {
      return this;
    }
    long number = grants.isEmpty() ? 1 : grants.get(grants.size() - 1).number() + 1;
    List<LeaseGrant> next = new ArrayList<>(grants);
    next.removeIf(grant -> grant.homeId().equals(homeId) && tables.containsAll(grant.tables()));
    next.add(new LeaseGrant(number, committedVersion, homeId, tables));
    if (next.size() > MAX_GRANT_COUNT) {
      next.remove(0);
      LeaseGrant oldest = next.get(0);
      next.set(0, new LeaseGrant(oldest.number(), oldest.committedVersion(), "", TableSet.ALL));
    }
    return new GrantHistory(List.copyOf(next));
  }

  /** Includes each grant that follows a barrier which has reported {@code knownVersion}. */
  List<LeaseGrant> listGrantsSince(long knownVersion) {
    int index = grants.size();
    while (index > 0 && grants.get(index - 1).committedVersion() >= knownVersion) {
      index--;
    }
    return index == grants.size() ? List.of() : grants.subList(index, grants.size());
  }
}
