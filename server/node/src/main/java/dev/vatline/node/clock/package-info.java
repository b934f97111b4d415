/**
 * The time that kernels go by. It advances with elapsed time, and is set only by a majority of clocks, so that no single
 * machine's wall clock can fire a timer or expire a key.
 *
 * <p>A client's packet enters a kernel only after a peer has answered a question that was asked after the packet came, or else
 * after the node has put its time in doubt. No answer covers later input, so nothing here is a lease.
 */
package dev.vatline.node.clock;
