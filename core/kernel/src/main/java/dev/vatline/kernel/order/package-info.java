/**
 * The ordering protocol: references, promises, splices and counts. It knows nothing of turns or sessions.
 *
 * <ul>
 *   <li>A name's count at its home, with the changes on their way there, equals the weight of all its handles and copies. Only a kernel that is abandoned or has lost commits can break that, and a survey then mends it.
 *   <li>So among sound kernels a frame always finds its object or its place. {@link dev.vatline.kernel.order.Router} refuses and counts one that does not, since the fault may be another kernel's.
 *   <li>A handle's fence covers every earlier call on it that is not known to have passed. In the rows, part of it may be in the {@link dev.vatline.kernel.order.FenceNotes}.
 *   <li>A place is decided once, and answers its watchers only after it has sent on the calls that it held.
 *   <li>A repair stays right however late it is made, as long as it is made once.
 * </ul>
 */
package dev.vatline.kernel.order;
