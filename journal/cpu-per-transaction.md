# CPU per transaction in the dispatcher and the agent

## Problem

A dispatcher used 95 to 140 µs per transaction between VMs, and the target is 60. **The changes here
do not reach it.** Each saves a few percent, because the profile is flat.

## Method

Two clusters (PostgreSQL, 2 replicas, 1 certifier, 1 dispatcher loop, scale 20, TLS on every link) ran the
on-sale at the same time and rate. The figures are thread CPU per transaction in three windows of 10 s.
The 32-core machine was shared, with a load average of 60 to 200, so only the two sides of one row are
comparable. The same code takes 57 µs in a saturated loop without TLS, and 200 µs at 2,500 per second:
the cost follows the wake-ups and packets per transaction more than the instructions.

| share of the samples at 5,000 per second | dispatcher | agent |
|---|---|---|
| `send`, which includes the receiving side of loopback | 25% | 14% |
| `recv` and `epoll` | 7% | 11% |
| Netty's channels and allocator | 18% | 17% |
| TLS | 13% | 6% (BoringSSL) |
| The codec | 7% | 9% |
| The role's own classes; the largest method has about 1.5% | 25% | 32% |

## Kept

| change | rate | dispatcher, µs | agent, µs |
|---|---|---|---|
| `62b84a8` and `dbca829`, measured only together | 2,500 | 207, 230, 191 to 204, 225, 181 | 242, 258, 203 to 238, 258, 201 |
| `3062184`, with `--simple-protocol` | 1,500 | 334, 301, 304 to 317, 288, 299 | 417, 370, 361 to 408, 354, 357 |

- **`62b84a8`.** Sessions share equal states. `AnalysisCache` remembers its last lookup, and the parsed
  forms of `BEGIN`, `COMMIT` and savepoint commands are cached.
- **`dbca829`.** A key of the result cache has ids for the state and the statement. An id is never reused,
  so there is no hash collision to give a wrong result. `Codec.encode` reuses a buffer.
- **`3062184`.** Parsing was 15% of a dispatcher with literals, but the lexer was only a tenth of that.
  Streams and regular expressions were most of it. On the agent, 55% of a profile lookup was Caffeine's
  insertion, so a statement now enters that cache at its second execution. `RETURNING` and the search for
  sequences still lex a new text again.
- **Heartbeats share packets** (`dd69bf0`). Each replica sent every loop 100 packets per second with only
  a heartbeat. In the simulation, at 200 responses per second and link, 405 of 1,000 still need their own
  packet, and the longest silence is unchanged. Its CPU gain was not measured on one machine.

## Declined

| option | dispatcher | agent |
|---|---|---|
| BoringSSL (`netty-tcnative-boringssl-static`) instead of the JDK's TLS, at 5,000 | 95 to 96 µs; the engine has 10.7% of the samples instead of 12.3% | 104 to 108 µs |
| Netty's pooled allocator instead of the adaptive one, at 3,000 | 151, 167, 163 to 155, 166, 168 | 172, 190, 184 to 175, 187, 185 |
| The serial collector instead of G1, which has a write barrier, at 3,000 | 152, 170, 138 to 161, 169, 142 | 187, 183, 160 to 174, 175, 161 |

The BoringSSL row is one window, in an overloaded run. I expected the most from it, but with records
this small the fixed cost of each call outweighs the cipher in both providers.

Interning statements for each link, and passing the writeset as opaque bytes, were not built. The whole
codec is under a tenth of either process, and both would need state or a second form of a stored record.
