package dev.vatline.simulator.consensus;

import dev.vatline.log.raft.LogEntry;
import dev.vatline.log.raft.LogPosition;
import dev.vatline.log.raft.Message;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks, from one group's packets, that each leader began with all that earlier leaders committed. This catches a lost
 * entry that no program happened to depend on. An operator's override may break it.
 */
public final class CommitCheck {
    /** For each term, the end of its leader's log when it was elected. */
    private final NavigableMap<Integer, LogPosition> starts = new TreeMap<>();

    /** For each term, the last of its own entries that its leader has called committed. */
    private final NavigableMap<Integer, LogPosition> commits = new TreeMap<>();

    public void sent(Message message) {
        if (!(message instanceof Message.Append append)) {
            return;
        }
        int term = append.term();
        LogPosition previous = append.previous();
        for (LogEntry entry : append.entries()) {
            if (entry.kind() == LogEntry.Kind.TERM && entry.term() == term) {
                LogPosition start = previous;
                starts.put(term, start);
                commits.headMap(term).values().forEach(commit -> require(term, start, commit));
            }
            previous = entry.position();
        }
        LogPosition start = starts.get(term);
        if (start != null && append.commitIndex() > start.index()) {
            LogPosition commit = commits.merge(term, new LogPosition(append.commitIndex(), term), LogPosition::max);
            starts.tailMap(term, false).forEach((later, laterStart) -> require(later, laterStart, commit));
        }
    }

    private static void require(int term, LogPosition start, LogPosition commit) {
        if (start.isBehind(commit)) {
            throw new AssertionError(
                    "a commit is lost: the leader of term %d began at %s, without %s".formatted(term, start, commit));
        }
    }
}
