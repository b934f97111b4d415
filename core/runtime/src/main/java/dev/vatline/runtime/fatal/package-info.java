/**
 * The last resort against a turn that no limit stops. Its node names it to its peers before it ends, or after it has
 * restarted, and the next leader parks it without running it.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>A turn that is only suspected is tried again before it is parked.
 *   <li>Parking loses nothing: an operator's retry runs the turn.
 * </ul>
 */
package dev.vatline.runtime.fatal;
