# What the fixes of 0.5.0 cost

0.4.0 and db3d72ff ran alternately on one otherwise idle machine with 32 cores. Nothing was tuned. Of three pairs, the first gave no figures: both runs passed the 160 s that were allowed for the two commands and a first start.
The new build's runs waited longer for the host's processors, 18 and 7 s against 4 and 1, which may explain some of the difference.

```sh
./vatline bench chain --load peak --node-option=-XX:ActiveProcessorCount=2 --nodes 15 --scale 20 --vats-per-node 1000 \
  --warm-up 30 --seconds 20 --shape far --node-option=-Xmx3g
./vatline bench calls --kernels 2
```

| | ccf9e764 | db3d72ff |
|---|---|---|
| Dense chain: p50, ms | 548, 541 | 567, 557 |
| p99 | 592, 615 | 618, 608 |
| Cores a node | 0.72, 0.69 | 0.73, 0.73 |
| Bytes sent for a call | 708, 710 | 740, 747 |
| Calls: thousands a second | 193, 196 | 190, 193 |
| p99, ms | 37, 37 | 41, 38 |

No answer was wrong. The fixes were not timed one by one. The extra bytes are probably the id that each call now carries, so that [a service's key outlives a restore](../bugs/restored-call-got-a-new-key.md).
Posts, `once` and turns that wait for [more clocks](../design/clocks-of-many-sleepers.md) were not timed.

## The check of the promises

An independent record of callers under faults ran 25 times at db3d72ff, with 220,525 requests and 214 faults and changes. It found no bug. One run, of keys across `abandon`, failed because its checker had not read a feed's entry before
that kernel was lost. All three of the kernel's logs had that answer once. That run was not repeated.

## After the later fixes

The same commands, for ccf9e764 and 38b83344, alternately and three times each on a machine that ran nothing else. No answer was wrong.

| | ccf9e764 | 38b83344 |
|---|---|---|
| Chain p50, ms | 551, 547, 576 | 606, 597, 561 |
| Chain p99, ms | 607, 594, 640 | 754, 814, 698 |
| Cores a node | 0.72, 0.73, 0.75 | 0.80, 0.79, 0.73 |
| Bytes sent a call | 721, 715, 706 | 796, 761, 755 |
| Thousands of calls a second | 160, 219, 205 | 157, 161, 134 |

By the medians, p99 rose by 24% and calls fell by 23%. The calls of one build vary by as much. Which fixes cost that was not traced.

## After the fixes of waits and leaks

The same again, with 8a9039c0. No answer was wrong. The runs waited for the host's processors for very different times, so they show little.

| | ccf9e764 | 8a9039c0 |
|---|---|---|
| Chain p50, ms | 615, 571, 553 | 611, 570, 606 |
| Chain p99, ms | 734, 618, 615 | 685, 627, 715 |
| Thousands of calls a second | 156, 194, 151 | 141, 190, 135 |
| Wait for processors, s | 373, 65, 1 | 54, 6, 169 |

By the medians, p99 rose by 11% and calls fell by 10%. Calls were lower in every pair. A call sends and allocates about 6% more bytes.

## After the last fixes

The same commands, three times each and alternately. No answer was wrong.

| | ccf9e764 | a2e0b8ea |
|---|---|---|
| Chain p50, ms | 545, 547, 541 | 554, 571, 602 |
| Chain p99, ms | 578, 586, 598 | 625, 664, 704 |
| Thousands of calls a second | 190, 144, 185 | 182, 151, 149 |
| Wait for processors, s | 17, 2, 44 | 10, 81, 51 |

Every chain run was slower, by 13% at the median p99. A call sends and allocates about 7% more bytes. The median of calls fell by 18%, which is within the spread of the old runs.
