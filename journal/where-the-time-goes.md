# Where the time goes in the on-sale

## Question for a second machine

After the row cache, shared backends and lazy replicas, the closed loop on 32 cores leaves 6 to 9 of them idle, and a
dispatcher still costs 108 µs per transaction. Runs on ten cores have other batch sizes and do not show either. Which stage
limits the full-size job (16 replicas, 32 cores), and what do its threads execute? That needs profiles of one otherwise idle
32-core machine, and the development machine runs the tests.
