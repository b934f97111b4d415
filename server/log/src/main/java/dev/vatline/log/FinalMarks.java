package dev.vatline.log;

import java.util.ArrayDeque;

/** Where a leader's own tentative batches are in its log, and the marks that it has logged for them. */
final class FinalMarks {
    private record Marked(long index, long markIndex) {}

    private final ArrayDeque<Long> unmarked = new ArrayDeque<>();
    private final ArrayDeque<Marked> marked = new ArrayDeque<>();
    private long finalIndex;
    private long lastMarkIndex;

    int unmarked() {
        return unmarked.size();
    }

    /** The last entry that marked any. */
    long lastMarkIndex() {
        return lastMarkIndex;
    }

    void add(long index) {
        unmarked.add(index);
    }

    /** Notes that the entry at an index marks so many more, and returns that mark. */
    long mark(int count, long markIndex) {
        for (int left = count; left > 0; left--) {
            finalIndex = unmarked.remove();
            lastMarkIndex = markIndex;
            marked.add(new Marked(finalIndex, markIndex));
        }
        return finalIndex;
    }

    /** How far the log is both committed and decided by what has committed. */
    long decidedIndex(long commitIndex) {
        while (!marked.isEmpty() && marked.element().markIndex <= commitIndex) {
            marked.remove();
        }
        long firstUndecided =
                !marked.isEmpty() ? marked.element().index : unmarked.isEmpty() ? Long.MAX_VALUE : unmarked.element();
        return Math.min(commitIndex, firstUndecided - 1);
    }
}
