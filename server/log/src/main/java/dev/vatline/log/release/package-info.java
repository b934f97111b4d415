/**
 * Lets a commit travel with the packets that wait for it. The leader gives a packet to its follower in the region that
 * the packet is for. That follower releases it as soon as it knows of the commit, a round trip before the leader does.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>A packet leaves only once a majority has synced its batch in the term that made it.
 *   <li>A follower that has answered a leader's rejoin check releases nothing more on the strength of that leader's earlier copy.
 *   <li>A packet may leave twice or not at all, as any packet of a link may. The link drops repeats, and sends again what is lost.
 * </ul>
 */
package dev.vatline.log.release;
