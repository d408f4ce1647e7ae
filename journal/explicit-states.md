# Explicit states of a batch and a pipeline

`BatchExecution` and `Pipeline` kept their phases in booleans and nullable fields, and each method
tested them in its own order. Execution during the barrier adds a phase in which a barrier and an attempt
are both pending, which no such order could express safely.

Each now has one sealed state that holds the data of its phase. `canFollow` lists the legal transitions, and
any other throws. A class for each state with its own handlers was the alternative. Most events are legal in
only one or two phases, so that would have been mostly empty methods.

A closed pipeline ignores transitions instead of throwing, because any callback of its session can close
it in the middle of a step.

The stage histograms are recorded by the transitions, so a new phase cannot be left out. A batch reads the clock
and records a sample only when its stage changes. The first version gave every update two admission
samples, because each passed through the phase in which a commit can wait for admission.

Contention control had ten public fields in `Transaction`. They are now private to its package, in
`ContentionState`. It is a class and not an interface, because it has one implementation.
