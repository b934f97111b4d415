/**
 * Raft as a state machine with no I/O, thread or clock. Messages, ticks and news of syncs go in through {@link
 * dev.vatline.log.raft.Raft}. Writes come out through {@link dev.vatline.log.raft.Persistence}, and messages through
 * {@link dev.vatline.log.raft.Peers}.
 */
package dev.vatline.log.raft;
