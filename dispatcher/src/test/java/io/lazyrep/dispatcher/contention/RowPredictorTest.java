package io.lazyrep.dispatcher.contention;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import java.util.List;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class RowPredictorTest {
  private final RowPredictor predictor = new RowPredictor();
  private final Random random = new Random(1);

  @Test
  void valuesThatNameTheWrittenRowArePredictive() {
    recordWritesets(value -> value);
    assertThat(predictor.isPredictive()).isTrue();
  }

  @Test
  void valuesOfARowThatIsOnlyReadAreNotPredictive() {
    recordWritesets(value -> random.nextInt(10));
    assertThat(predictor.isPredictive()).isFalse();
  }

  @Test
  void valuesAreNotPredictiveIfAllTransactionsWriteOneRow() {
    recordWritesets(value -> 7);
    assertThat(predictor.isPredictive()).isFalse();
  }

  @Test
  void valuesAreNotPredictiveIfMostTransactionsOnlyRead() {
    recordWritesets(value -> value);
    for (int index = 0; index < 100; index++) {
      predictor.recordEnd(index % 4 != 0);
    }
    assertThat(predictor.isPredictive()).isFalse();
  }

  /** {@code keyFunction} maps the value in the first statement to one of two written rows. */
  private void recordWritesets(LongUnaryOperator keyFunction) {
    for (int index = 0; index < 2000; index++) {
      long value = random.nextInt(200);
      long[] keys = {random.nextLong(), keyFunction.applyAsLong(value)};
      TableAccess access =
          new TableAccess("public.t", TableAccess.Mode.WRITE, 0, keys, new long[0]);
      predictor.recordWriteset(
          value, new Writeset(0, false, List.of(access), List.of(), new byte[1]));
    }
  }
}
