"""Judges the seconds of one scenario."""

import dataclasses
import itertools

KINDS = ("reads", "updates")


@dataclasses.dataclass(frozen=True)
class Result:
    """`seconds` are entries of the driver's JSON report, from the start of the fault. The p99 of `judged_kinds` may exceed
    `limit_ms` in the first `allowed_seconds` of the fault, and in as many seconds after its end. If the fault `has_steps`,
    each of them may cost that long."""

    description: str
    seconds: list
    fault_seconds: int
    allowed_seconds: int
    limit_ms: float
    failure_count: int
    judged_kinds: tuple = KINDS
    has_steps: bool = False

    def list_missed_indexes(self):
        return [index for index, second in enumerate(self.seconds)
                if any(second[kind]["p99_ms"] > self.limit_ms for kind in self.judged_kinds)]

    def compute_recovery_seconds(self):
        """Returns the time from the start of the fault after which no second of it missed the limit. With steps, it
        returns the longest series of such seconds."""
        if self.has_steps:
            series = itertools.groupby(enumerate(self.list_missed_indexes()), lambda pair: pair[1] - pair[0])
            return max((len(list(indexes)) for _, indexes in series), default=0)
        return max((index + 1 for index in self.list_missed_indexes() if index < self.fault_seconds), default=0)

    def count_later_misses(self):
        return sum(index >= self.fault_seconds for index in self.list_missed_indexes())

    def has_passed(self):
        return max(self.compute_recovery_seconds(), self.count_later_misses()) <= self.allowed_seconds and not self.failure_count

    def format_lines(self, name):
        recovery_seconds = self.compute_recovery_seconds()
        recovery = "no recovery during the fault" if recovery_seconds == self.fault_seconds \
            else f"recovery in {recovery_seconds} s"
        yield (f"{name} ({self.description}): {'PASS' if self.has_passed() else 'FAIL'}, {recovery}, "
               f"{self.count_later_misses()} s over the limit after it, {self.failure_count} failed")
        for kind in KINDS:
            cells = [f"{second[kind]['p99_ms']:4.0f}" for second in self.seconds]
            yield f"  p99 of {kind:7} {' '.join(cells[:self.fault_seconds])} | {' '.join(cells[self.fault_seconds:])}"
