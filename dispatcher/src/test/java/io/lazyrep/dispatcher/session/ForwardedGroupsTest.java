package io.lazyrep.dispatcher.session;

import io.lazyrep.dispatcher.group.StatementGrouper;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;

/** The same cases, when another event loop runs the groups. */
class ForwardedGroupsTest extends ContentionTest {
  @BeforeEach
  void assignOtherOwner() {
    StatementGrouper owner = new StatementGrouper(cluster.server.cluster);
    cluster.server.getGroups().shareGroups(new AtomicReference<>(owner));
  }
}
