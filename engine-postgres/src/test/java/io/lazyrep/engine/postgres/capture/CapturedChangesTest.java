package io.lazyrep.engine.postgres.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.writeset.Writeset;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CapturedChangesTest {
  @Test
  void refusesUpdatesBeyondTheWritesetLimitAndReleasesTheirImages() {
    byte[] image = new byte[1 << 20];
    CaptureEvent update = new CaptureEvent(CaptureEvent.BINARY_ROW, 1, 0, image, image);
    CapturedChanges changes = new CapturedChanges(null, Map.of(), new CallEffects());
    for (int size = 0; size < Writeset.MAX_BYTES; size += image.length) {
      changes.addEvent(update);
    }

    assertThatThrownBy(() -> changes.addEvent(update))
        .isInstanceOfSatisfying(
            SqlErrorException.class,
            exception -> assertThat(exception.getError().sqlState()).isEqualTo("54000"));
    assertThat(changes.isEmpty()).isTrue();
  }
}
