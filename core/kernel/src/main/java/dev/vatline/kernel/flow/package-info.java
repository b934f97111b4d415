/**
 * All policy for overload, and its constants. The rule is that trouble never adds work.
 *
 * <ul>
 *   <li>{@link dev.vatline.kernel.flow.Grants} keep a backlog with its senders, until the receiver has time for it.
 *   <li>{@link dev.vatline.kernel.flow.Window} slows a vat or a client that is ahead of what it calls.
 *   <li>{@link dev.vatline.kernel.flow.FairQueue} shares the processor, and each link, among flows.
 *   <li>{@link dev.vatline.kernel.flow.Portion}, {@link dev.vatline.kernel.flow.StepTimer} and {@link
 *       dev.vatline.kernel.flow.Gathering} say when a kernel works and when it commits.
 * </ul>
 *
 * <p>A <em>flow</em> is the work that one vat or session causes, or that arrives from one kernel. Nothing here has a clock
 * or reads a row.
 */
package dev.vatline.kernel.flow;
