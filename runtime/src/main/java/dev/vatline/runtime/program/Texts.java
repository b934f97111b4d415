package dev.vatline.runtime.program;

import java.util.Arrays;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Metered forms of the JDK's text methods whose cost can explode. See {@link Replacements}. */
public final class Texts {
    /** What a string of its own costs each line. */
    private static final int BYTES_PER_LINE = 48;

    /** Counts a step for each character that a regular expression looks at. */
    private record Watched(CharSequence text, Meter meter) implements CharSequence {
        Watched(CharSequence text) {
            this(text, Meter.current());
        }

        @Override
        public int length() {
            return text.length();
        }

        @Override
        public char charAt(int index) {
            meter.step();
            return text.charAt(index);
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            meter.step();
            return text.subSequence(start, end);
        }

        @Override
        public String toString() {
            return text.toString();
        }
    }

    private Texts() {}

    public static Pattern compile(String expression) {
        return compile(expression, 0);
    }

    /** Preparing to search for a literal can take time in the square of its length. */
    public static Pattern compile(String expression, int flags) {
        Meter.current().reserveComparisons(Math.pow(expression.length(), 2) / 2);
        return Pattern.compile(expression, flags);
    }

    public static Matcher matcher(Pattern pattern, CharSequence text) {
        return pattern.matcher(new Watched(text));
    }

    public static Matcher reset(Matcher matcher, CharSequence text) {
        return matcher.reset(new Watched(text));
    }

    public static Predicate<String> asPredicate(Pattern pattern) {
        return text -> matcher(pattern, text).find();
    }

    public static Predicate<String> asMatchPredicate(Pattern pattern) {
        return text -> matcher(pattern, text).matches();
    }

    public static Stream<String> splitAsStream(Pattern pattern, CharSequence text) {
        return pattern.splitAsStream(new Watched(text));
    }

    public static boolean matches(String expression, CharSequence text) {
        return matcher(compile(expression), text).matches();
    }

    public static boolean matches(String text, String expression) {
        return matcher(compile(expression), text).matches();
    }

    public static String[] split(Pattern pattern, CharSequence text, int limit) {
        return pattern.split(new Watched(text), limit);
    }

    public static String[] split(Pattern pattern, CharSequence text) {
        return split(pattern, text, 0);
    }

    public static String[] split(String text, String expression, int limit) {
        return split(compile(expression), text, limit);
    }

    public static String[] split(String text, String expression) {
        return split(text, expression, 0);
    }

    public static String replaceAll(String text, String expression, String replacement) {
        return replaceAll(matcher(compile(expression), text), replacement);
    }

    public static String replaceAll(Matcher matcher, String replacement) {
        return replaceAll(matcher, _ -> replacement);
    }

    public static String replaceAll(Matcher matcher, Function<MatchResult, String> replacements) {
        return matcher.replaceAll(match -> {
            Meter.current().called();
            return replacements.apply(match);
        });
    }

    public static String[] splitWithDelimiters(Pattern pattern, CharSequence text, int limit) {
        return pattern.splitWithDelimiters(new Watched(text), limit);
    }

    public static String[] splitWithDelimiters(String text, String expression, int limit) {
        return splitWithDelimiters(compile(expression), text, limit);
    }

    public static String indent(String text, int spaces) {
        Meter.current().reserve((double) text.lines().count() * (Math.max(0, spaces) + (double) BYTES_PER_LINE), 2);
        return text.indent(spaces);
    }

    public static String stripIndent(String text) {
        Meter.current().reserve((double) text.lines().count(), BYTES_PER_LINE);
        return text.stripIndent();
    }

    public static String join(CharSequence delimiter, CharSequence[] parts) {
        return join(delimiter, Arrays.asList(parts));
    }

    public static String replaceFirst(String text, String expression, String replacement) {
        return matcher(compile(expression), text).replaceFirst(replacement);
    }

    public static String join(CharSequence delimiter, Iterable<? extends CharSequence> parts) {
        StringJoiner joined = new StringJoiner(delimiter);
        for (CharSequence part : parts) {
            addPart(joined, part);
        }
        return joined.toString();
    }

    /** A joiner allocates nothing for its text until the end. */
    static void addPart(StringJoiner joined, CharSequence part) {
        Meter meter = Meter.current();
        meter.step();
        meter.reserve(joined.add(part).length(), Character.BYTES);
    }

    public static String replace(String text, CharSequence target, CharSequence replacement) {
        String sought = target.toString();
        String substitute = replacement.toString();
        Forecast.search(text, sought);
        int found = sought.isEmpty() ? text.length() + 1 : 0;
        for (int at = text.indexOf(sought);
                at >= 0 && !sought.isEmpty();
                at = text.indexOf(sought, at + sought.length())) {
            found++;
        }
        Meter.current().reserveCopies(substitute, found);
        return text.replace(sought, substitute);
    }
}
