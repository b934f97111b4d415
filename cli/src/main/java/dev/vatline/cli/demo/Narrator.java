package dev.vatline.cli.demo;

import com.google.errorprone.annotations.FormatMethod;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Tells the demo's story, and stops it at the first wrong answer. */
final class Narrator {
    private final PrintWriter out;
    private int chapters;
    private int checks;

    Narrator(PrintWriter out) {
        this.out = out;
    }

    static String money(long cents) {
        return String.format(Locale.ROOT, "%,.2f", cents / 100.0);
    }

    /** An account's history, such as {@code +1,000.00 -25.00}. */
    static String changes(List<Long> history) {
        return history.stream()
                .map(cents -> (cents > 0 ? "+" : "") + money(cents))
                .collect(Collectors.joining(" "));
    }

    void chapter(String title) {
        print((chapters == 0 ? "" : "\n") + ++chapters + ". " + title);
    }

    @FormatMethod
    void say(String format, Object... values) {
        print("   " + String.format(Locale.ROOT, format, values));
    }

    /** Shows source that has just run. */
    void quote(String source) {
        print("\n" + source.indent(7));
    }

    /** Says that something is so, and what shows it. */
    void confirm(String claim, Object found, Object expected) {
        verify(claim, found, expected);
        print("   ok  " + claim + ": " + found);
    }

    /** Checks something, and says nothing unless it is wrong. */
    void verify(String subject, Object found, Object expected) {
        if (!found.equals(expected)) {
            throw new IllegalStateException("wrong answer: " + subject + ": expected " + expected + ", found " + found);
        }
        checks++;
    }

    int checks() {
        return checks;
    }

    @FormatMethod
    void conclude(String format, Object... values) {
        print("\n" + String.format(Locale.ROOT, format, values));
    }

    private void print(String text) {
        text.lines().forEach(line -> out.println(line.stripTrailing()));
        if (text.endsWith("\n")) {
            out.println();
        }
        out.flush();
    }
}
