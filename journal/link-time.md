# Thin or fat link-time optimisation

## The problem

Up to 981eb36, a release was built with fat link-time optimisation (LTO) and one codegen unit. The README's first command makes such a build, and a newcomer should wait no more than four minutes for it.
The release profile now has thin LTO and 16 units. Is that quick enough, and should packages keep fat LTO? The bar was set beforehand: a profile for packages had to gain over 5% in the storm's drain or the nodes' CPU time.

## The build

Each is one run of `cargo build --release --bin hearth` at 44124f0, into an empty target folder, with Rust 1.95.0, on an otherwise idle virtual machine with 32 AMD EPYC cores.
The crates had already been downloaded. For fat LTO, set `CARGO_PROFILE_RELEASE_LTO=fat` and `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`.

| | Wall time | CPU time | The program, not stripped |
|---|---|---|---|
| Thin, 16 units | **3 min 19 s** | 2,039 s | 263 MB |
| Fat, one unit | 11 min 5 s | 1,603 s | 208 MB |

The fat build shared its first 46 s with a build of `hearth-load`. A thin build of 981eb36 took 3 min 14 s, with its downloads from a nearby cache.

The limit is met on this machine, but it takes many cores: 2,039 s of CPU time cannot fit into four minutes on eight.

## The storm

Both programs ran `storm` with seed 7, one straight after the other, in three rounds. Fat went first in the second round. CPU time is the sum for the three nodes, from time 0 until the run had settled.
These are all the runs, and each held every promise.

| | Thin | Fat | Fat's median |
|---|---|---|---|
| All have drained, s | 62.7, 48.1, 49.2 | 54.2, 50.7, 50.8 | 3% more |
| The nodes' CPU time, s | 427, 345, 351 | 382, 357, 359 | 2% more |
| The median server has drained, s | 31.8, 23.1, 25.5 | 26.7, 24.4, 25.3 | 1% less |
| The hot group saved in the storm's first 16 s, p99, ms | 372, 259, 533 | 263, 336, 355 | 10% less, within thin's range |

## The choice

Packages use thin LTO too, and there is no second profile. Fat LTO lost two rounds of three in both figures that were to decide. By the mean it gains 3% and 2%, which is also under the bar.

The first round alone would have chosen fat, by 14% and 11%. But in that round the machine waited 33 s for its host's processors, against 14 s and 10 s in the others, and 981eb36 had its slowest storm just before.
Three runs that vary this much cannot rule out a gain of a few percent. The fat program was run on no other workload.

[An earlier trial](overload.md) favoured fat LTO, by 20.1 s against 23.3 s. It had one run of each, and there too the thin build ran first. That gap did not hold up here when the runs were repeated.
