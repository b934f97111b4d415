package dev.vatline.simulator;

import dev.vatline.simulator.machine.Timeline;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/** The latest things that happened in a world, and a fingerprint of everything that did. */
public final class Trace {
    private static final int KEPT_NOTES = 1_000;

    private record Note(long nanos, String text) {
        @Override
        public String toString() {
            return String.format(Locale.ROOT, "%12.3f ms  %s", nanos / 1e6, text);
        }
    }

    private final Timeline timeline;
    private final ArrayDeque<Note> notes = new ArrayDeque<>();
    private long fingerprint;

    Trace(Timeline timeline) {
        this.timeline = timeline;
    }

    /** Adds a line, at the simulated time. */
    public void note(String text) {
        if (notes.size() == KEPT_NOTES) {
            notes.removeFirst();
        }
        notes.add(new Note(timeline.nowNanos(), text));
        mix(text.hashCode());
    }

    /** The last lines, oldest first. */
    public String tail(int lines) {
        return notes.stream()
                .skip(Math.max(0, notes.size() - lines))
                .map(Note::toString)
                .collect(Collectors.joining("\n"));
    }

    /** A hash of every note and every packet so far, with their times. Two runs of one seed have the same one. */
    public long fingerprint() {
        return fingerprint;
    }

    void packet(byte[] bytes) {
        mix(Arrays.hashCode(bytes));
    }

    private void mix(int hash) {
        fingerprint = (Long.rotateLeft(fingerprint, 23) ^ hash ^ timeline.nowNanos()) * 0x9E37_79B9_7F4A_7C15L;
    }
}
