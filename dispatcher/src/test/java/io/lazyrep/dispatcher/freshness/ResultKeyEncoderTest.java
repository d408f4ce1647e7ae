package io.lazyrep.dispatcher.freshness;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.Statement;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ResultKeyEncoderTest {
  private static final String LONG_TEXT = "x".repeat(3000);

  private final ResultKeyEncoder encoder = new ResultKeyEncoder();

  @Test
  void equalValuesInDistinctInstancesHaveOneKey() {
    assertThat(encodeKey("ann", "SELECT $1", 1)).isEqualTo(encodeKey("ann", "SELECT $1", 1));
    assertThat(encodeKey(LONG_TEXT, LONG_TEXT, 1)).isEqualTo(encodeKey(LONG_TEXT, LONG_TEXT, 1));
  }

  @Test
  void distinctValuesHaveDistinctKeysAlsoAfterTheirIdsWereEvicted() {
    Set<ByteBuffer> keys = new HashSet<>();
    for (int index = 0; index < 10_000; index++) {
      String text = index % 100 == 0 ? LONG_TEXT + index : "value " + index;
      keys.add(encodeKey(text, "SELECT $1", 1));
      keys.add(encodeKey("ann", text, 1));
      keys.add(encodeKey("ann", text, 2));
    }
    assertThat(keys).hasSize(30_000);
  }

  private ByteBuffer encodeKey(String user, String text, int argument) {
    return ByteBuffer.wrap(
        encoder.encode(
            new SessionState(user, Map.of(), Map.of(), Map.of()),
            List.of(
                new Operation.Bind("", Statement.of(text), new byte[] {(byte) argument}),
                new Operation.Execute("", 0))));
  }
}
