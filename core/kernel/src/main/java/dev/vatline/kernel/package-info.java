/**
 * The kernel: a state machine with no I/O, thread or clock. {@link dev.vatline.kernel.Kernel} is all that a node sees of it.
 *
 * <ul>
 *   <li>All that must outlast a leader is in the rows. A kernel that opens them after any seal can go on from there.
 *   <li>Nothing that depends on a change leaves before the seal that commits it, unless its receiver knows that it may be taken back.
 *   <li>A kernel that throws is never sealed again, so a broken invariant commits nothing. A malformed packet is the exception: it is refused, and the kernel goes on.
 *   <li>The cheapest invariants are {@linkplain dev.vatline.kernel.store.Invariant checked} as rows are written. Random runs put every seal through {@link dev.vatline.kernel.host.SealCheck}.
 *   <li>At rest, {@link dev.vatline.kernel.Recount} finds every count equal to what the rows hold.
 * </ul>
 */
package dev.vatline.kernel;
