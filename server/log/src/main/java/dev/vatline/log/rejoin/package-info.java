/**
 * Raft assumes that a disk never forgets. These classes keep a replica whose disk may be old, empty or damaged from
 * breaking a promise that it has forgotten.
 */
package dev.vatline.log.rejoin;
