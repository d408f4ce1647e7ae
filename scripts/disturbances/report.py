"""Judges the seconds of one scenario."""

import dataclasses


@dataclasses.dataclass(frozen=True)
class Result:
    """`seconds` are entries of the driver's JSON report, from the start of the fault."""

    name: str
    target: str
    seconds: list
    fault_seconds: int
    allowed_seconds: int
    limit_ms: float

    def list_missed_indexes(self):
        return [index for index, second in enumerate(self.seconds)
                if max(second["reads"]["p99_ms"], second["updates"]["p99_ms"]) > self.limit_ms]

    def compute_recovery_seconds(self):
        """Returns the time from the start of the fault after which no second of it missed the limit."""
        return max((index + 1 for index in self.list_missed_indexes() if index < self.fault_seconds), default=0)

    def count_later_misses(self):
        return sum(index >= self.fault_seconds for index in self.list_missed_indexes())

    def count_failures(self):
        return sum(second["failed"] for second in self.seconds)

    def has_passed(self):
        return (self.compute_recovery_seconds() <= self.allowed_seconds
                and self.count_later_misses() <= self.allowed_seconds and self.count_failures() == 0)

    def format_lines(self):
        recovery_seconds = self.compute_recovery_seconds()
        recovery = "no recovery during the fault" if recovery_seconds == self.fault_seconds \
            else f"recovery in {recovery_seconds} s"
        yield (f"{self.name} ({self.target}): {'PASS' if self.has_passed() else 'FAIL'}, {recovery}, "
               f"{self.count_later_misses()} s over the limit after it, {self.count_failures()} failed")
        for kind in ("reads", "updates"):
            cells = [f"{second[kind]['p99_ms']:4.0f}" for second in self.seconds]
            yield f"  p99 of {kind:7} {' '.join(cells[:self.fault_seconds])} | {' '.join(cells[self.fault_seconds:])}"
