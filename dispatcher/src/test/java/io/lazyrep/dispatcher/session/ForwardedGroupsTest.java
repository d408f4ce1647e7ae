package io.lazyrep.dispatcher.session;

import io.lazyrep.dispatcher.contention.ContentionControl;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;

/** The same cases, when another event loop runs the groups. */
class ForwardedGroupsTest extends ContentionTest {
  @BeforeEach
  void assignOtherOwner() {
    ContentionControl owner = new ContentionControl(cluster.server.cluster, true);
    cluster.server.getContention().shareGroups(new AtomicReference<>(owner));
  }
}
