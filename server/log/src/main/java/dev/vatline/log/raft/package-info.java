/**
 * Raft as a state machine with no I/O, thread or clock. Messages, ticks and news of syncs go in through {@link
 * dev.vatline.log.raft.Raft}. Writes come out through {@link dev.vatline.log.raft.Persistence}, and messages through
 * {@link dev.vatline.log.raft.Peers}.
 *
 * <p>Always true here, however packets are lost, repeated or reordered:
 *
 * <ul>
 *   <li>A replica syncs its term and vote before it tells anybody of them, and its entries before they count toward a commit.
 *   <li>A replica grants one vote in a term, and never for a log that is behind its own.
 *   <li>An entry commits only with one of the leader's own term, on a majority of the latest members, and not before the entry that
 *       names those members.
 *   <li>Members change one at a time, each change after the last has committed, so successive majorities meet.
 *   <li>A fixed group has exactly six votes, so any two of its majorities share two voters.
 *   <li>A committed entry is never replaced. A follower whose leader has another history throws, and its log is unchanged.
 *   <li>No timeout decides who wins an election or what has committed.
 * </ul>
 */
package dev.vatline.log.raft;
