/**
 * Lets a commit travel with the packets that wait for it. The leader gives a packet to its follower in the region that
 * the packet is for. That follower releases it as soon as it knows of the commit, a round trip before the leader does.
 */
package dev.vatline.log.release;
