package io.lazyrep.certifier.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.message.BackupCounters;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.SequenceDefinition;
import io.lazyrep.core.certification.message.SessionId;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CounterTableTest {
  private static final SequenceDefinition SERIAL = createSequence("s", 1, Long.MAX_VALUE, false);

  private CounterTable table = new CounterTable(Map.of());

  @Test
  void appliesARepeatedReturnOnce() {
    Command.ReturnValues command =
        new Command.ReturnValues("s", draw(SERIAL, 10).changeNumber(), 4);
    table.returnValues(command);
    assertThat(draw(SERIAL, 6).firstValue()).isEqualTo(5);
    table.returnValues(command);
    assertThat(draw(SERIAL, 1).firstValue()).isEqualTo(11);
  }

  @Test
  void appliesARepeatedSetvalOnceAlsoAfterASnapshot() {
    Command.SetValue command = new Command.SetValue(SERIAL, 100, true, 7);
    table.setValue(command);
    assertThat(draw(SERIAL, 1).firstValue()).isEqualTo(101);
    table = new CounterTable(table.exportImage());
    table.setValue(command);
    assertThat(draw(SERIAL, 1).firstValue()).isEqualTo(102);
  }

  @Test
  void resumesAfterTheFurthestValueOnlyOnRequest() {
    draw(SERIAL, 40);
    table.setValue(new Command.SetValue(SERIAL, 5, true, 1));
    assertThat(draw(SERIAL, 1).firstValue()).isEqualTo(6);
    table.resumeCounters();
    assertThat(draw(SERIAL, 1).firstValue()).isEqualTo(41);
    table.setValue(new Command.SetValue(SERIAL, 5, true, 2));
    assertThat(draw(SERIAL, 1).firstValue()).isEqualTo(6);
  }

  @Test
  void continuesTheCountersOfFormatOne() {
    table.reserveBlock(new Command.ReserveBlock("s", 41));
    table.reserveBlock(new Command.ReserveBlock("ring", 12));
    assertThat(draw(createSequence("s", 50, 1000, false), 1).firstValue()).isEqualTo(91);
    assertThat(draw(createSequence("ring", 1, 5, true), 1).firstValue()).isEqualTo(3);
  }

  @Test
  void grantsTheLastValuesSinglyAndThenNone() {
    table.setValue(new Command.SetValue(SERIAL, Long.MAX_VALUE - 1, false, 1));
    assertThat(draw(SERIAL, 10).count()).isEqualTo(1);
    assertThat(draw(SERIAL, 10).firstValue()).isEqualTo(Long.MAX_VALUE);
    assertThat(draw(SERIAL, 10).count()).isZero();
  }

  @Test
  void keepsABoundedNumberOfDroppedCounters() {
    draw(SERIAL, 1);
    int size = 0;
    for (int index = 0; index < CounterTable.RETAINED_DROP_COUNT + 20; index++) {
      size = table.exportImage().size();
      draw(createSequence("dropped-" + index, 1, 10, false), 1);
      table.dropCounters(List.of("dropped-" + index), index + 1, index);
    }
    assertThat(table.exportImage()).hasSize(size);
    assertThat(draw(SERIAL, 1).firstValue()).isEqualTo(2);
  }

  @Test
  void keepsDroppedCountersUntilABaseBackupFollowsTheirDrop() {
    draw(SERIAL, 5);
    table.dropCounters(List.of("s"), 10, 9);
    table.dropCounters(
        IntStream.range(0, CounterTable.BACKUP_DROP_COUNT)
            .mapToObj(index -> "dropped-" + index)
            .toList(),
        11,
        9);
    table.dropCounters(List.of("before-backup"), 12, 9);
    assertThat(table.readPosition(SERIAL).value()).isEqualTo(5);
    assertThat(table.getRequiredBackupVersion()).isEqualTo(11);

    table.dropCounters(List.of("after-backup"), 13, 12);
    assertThat(table.exportImage())
        .containsEntry(BackupCounters.EVICTED_VERSION, 11L)
        .hasSizeLessThan(3 * CounterTable.RETAINED_DROP_COUNT);
  }

  private CommandResult.Grant draw(SequenceDefinition sequence, long count) {
    return table.drawValues(new Command.DrawValues(sequence, count, false, new SessionId(1, 1)), 0);
  }

  private static SequenceDefinition createSequence(
      String name, long increment, long maxValue, boolean cycles) {
    return new SequenceDefinition(
        name, new SequenceDefinition.Origin(1, false, 1), increment, 1, maxValue, cycles);
  }
}
