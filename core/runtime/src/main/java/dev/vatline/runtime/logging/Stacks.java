package dev.vatline.runtime.logging;

import dev.vatline.values.Outcomes;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** Prints an exception and its causes, without the frames of the kernel that ran the turn. */
public final class Stacks {
    private static final int MAX_CAUSES = 6;
    private static final int MAX_FRAMES = 30;
    private static final int SAVED_CHARS = 8000;
    private static final int HEADING_CHARS = 500;
    private static final List<String> TURN_STARTERS =
            List.of("dev.vatline.values.Invoker", "dev.vatline.runtime.vat.TurnRunner");

    private Stacks() {}

    /** For a parked turn's row. It runs the exception's own methods. */
    public static String toSave(Throwable error) {
        return Outcomes.shorten(show(error), SAVED_CHARS);
    }

    static String show(Throwable error) {
        StringJoiner text = new StringJoiner("\n");
        Throwable cause = error;
        for (int level = 0; cause != null && level <= MAX_CAUSES; level++) {
            text.add((level == 0 ? "" : "Caused by: ") + Outcomes.shorten(cause.toString(), HEADING_CHARS));
            List<StackTraceElement> frames = Stream.of(cause.getStackTrace())
                    .takeWhile(frame -> !TURN_STARTERS.contains(frame.getClassName()))
                    .filter(frame -> !frame.getClassName().contains(".$Proxy"))
                    .toList();
            // The outermost frames are the program's own, so a long stack loses its middle.
            int omitted = frames.size() - MAX_FRAMES;
            for (int i = 0; i < frames.size(); i++) {
                if (i < MAX_FRAMES / 2 || i >= MAX_FRAMES / 2 + omitted) {
                    text.add("  at " + show(frames.get(i)));
                } else if (i == MAX_FRAMES / 2) {
                    text.add("  ... " + omitted + " more");
                }
            }
            cause = cause.getCause();
        }
        return text.toString();
    }

    private static String show(StackTraceElement frame) {
        return frame.getClassName() + "." + frame.getMethodName() + "(" + frame.getFileName() + ":"
                + frame.getLineNumber() + ")";
    }
}
