package dev.vatline.log.file;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A segment's file name. A generation is a checkpoint and the log that follows it: a new one starts when a snapshot
 * replaces both, and its first segment is what makes it the current one.
 */
record Name(long generation, long number) implements Comparable<Name> {
    private static final Pattern FORM = Pattern.compile("log-([0-9]{1,18})-([0-9]{1,18})");

    static @Nullable Name parse(String file) {
        Matcher parts = FORM.matcher(file);
        return parts.matches() ? new Name(Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2))) : null;
    }

    Name next() {
        return new Name(generation, number + 1);
    }

    @Override
    public int compareTo(Name other) {
        return generation != other.generation
                ? Long.compare(generation, other.generation)
                : Long.compare(number, other.number);
    }

    @Override
    public String toString() {
        return "log-" + generation + "-" + number;
    }
}
