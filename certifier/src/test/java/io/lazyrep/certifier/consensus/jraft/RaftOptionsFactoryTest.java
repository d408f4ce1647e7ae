package io.lazyrep.certifier.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.util.ByteBufferCollector;
import org.junit.jupiter.api.Test;

class RaftOptionsFactoryTest {
  /** JRaft's file service reads each chunk into such a buffer. */
  @Test
  void snapshotChunkFitsInitialBuffer() throws ClassNotFoundException {
    Class.forName(RaftNode.class.getName());
    assertThat(ByteBufferCollector.allocate().capacity()).isEqualTo(1 << 20);
  }
}
