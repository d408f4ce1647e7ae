# One memory budget for each node

## The problem

Each limit bounded one client: 64 MB for a message, 512 MB for a writeset, 1 MB of unacknowledged
output. Nothing bounded their sum, and a node exits on `OutOfMemoryError`. Four concurrent
transactions of 300 MB ended a dispatcher with a heap of 2 GB. A single slow reader did so too, for
another reason: Netty's `ByteToMessageDecoder` requests another read whenever `decode` has output
no message, and `ReplyRouter` never outputs one, so pausing the backend's socket did nothing.

## Options for large responses

A dispatcher cannot refuse a frame once it is on the link, and the link is shared by all sessions.

| option | verdict |
|---|---|
| Stop reading the link until memory is free | Not built. Heartbeats and every other session wait behind the frame, so the replica looks dead. |
| Skip the frame, and tell the handler its first bytes | Not built. It can only refuse, and the transport would have to know the message layout. |
| **The replica offers a response above 1 MB, and sends it once the dispatcher has reserved memory** | Chosen. It costs such a response one round trip, and lets it wait. |

The wait polls every 20 ms, because the holders belong to other event loops. It is not fair, and ends
after a minute.

## Who waits and who is refused

A holder that grows cannot wait, since several that each hold a part would deadlock. So a writeset
that is being extracted, and a message that is arriving, are refused with 57P03 and free their part at
once. An offer holds nothing on the dispatcher, so it waits. What exceeds the whole budget gets 53200,
because a retry cannot help.

The first version had one limit. Two offers could then fill it exactly, and every `COPY` beside them
would have lost its session. Reservations below 1/32 of the budget may now overdraw it by a quarter,
and those below 32 KB are not counted, which also keeps the shared counter off the path of short
statements.

The factors (6 for a statement, 3 for an image, 2 for a response) count the copies in the code. They
were not measured one by one. `MemoryBudgetTest` checks them together with heaps of 384 MB.

## Not covered

- A committed writeset must be applied whatever the budget says. It fits in the other half of the heap
  if the replica has the heap of the one that admitted it.
- A certifier bounds its uploads at 512 MB in its replicated state, and not by its own heap.
