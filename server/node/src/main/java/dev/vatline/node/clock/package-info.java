/**
 * The time that kernels go by. It advances with elapsed time, and is set only by a majority of clocks, so that no single
 * machine's wall clock can fire a timer or expire a key.
 */
package dev.vatline.node.clock;
