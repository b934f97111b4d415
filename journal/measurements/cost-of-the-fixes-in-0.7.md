# What the fixes of 0.7.0 cost the main job

Release 0.6.0 (5aeaba948) and 18ab2d993 ran in turn on one quiet machine with 32 cores, three times each:

```sh
./vatline bench chain --load peak --warm-up 30 --seconds 15 --node-option=-XX:ActiveProcessorCount=2 \
  --nodes 15 --scale 20 --vats-per-node 1000 --node-option=-Xmx3g --spread --run-ahead --keyed
```

| `far` chains | 0.6.0 | 18ab2d993 |
|---|---|---|
| p50, ms | 689, 668, 653 | 682, 675, 679 |
| p99, ms | 861, 788, 708 | 1,029, 799, 936 |
| The worst, ms | 942, 949, 730 | 1,247, 849, 1,247 |
| Cores for each node | 0.79, 0.76, 0.74 | 0.77, 0.74, 0.75 |
| Bytes sent for a call | 565, 574, 562 | 574, 566, 570 |

The first run of 0.6.0 waited 53 s in all for the host's processors, and the others under 8 s.

Processor time and bytes are level. **The tail looks worse:** the p99 was higher in each pair, and its median of 936 ms is outside the range of 0.6.0.
No fix was timed by itself, but [timelines of the slowest chains](a-chains-waits.md#no-fix-is-to-blame) later showed the same causes in both builds. These changes had been the suspects:

- An answer that depended on an early batch waits for a sync of its leader's disk.
- Copies of a log are paced by what their receiver takes.
- Timers wait while their vat sends on a crowded link, and the load starts its chains by timers.
- The spare loop, the starved handover and the shorter head start, which came after 0.6.0.

`near` chains were not timed.

## After the fixes to timers, topics, stories and ends

The dense peak in the safe configuration ran in turn on a quiet machine, three times each. The host disturbed the first three runs. The builds are level, and both miss the target of 650. This load records no story, so a story's new step is not timed.

| `far` | 5aeaba948 | 9c142a796 |
|---|---|---|
| Typical, ms | 662, 653, 645 | 651, 657, 661 |
| Slowest 1% | 767, 716, 699 | 724, 716, 723 |
| Cores a node | 0.76, 0.74, 0.74 | 0.75, 0.76, 0.74 |
| Bytes sent for a call | 574, 565, 582 | 577, 579, 568 |
