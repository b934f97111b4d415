package dev.vatline.runtime.program;

import java.util.Arrays;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Metered forms of the JDK's text methods whose results can be far longer than their operands. See {@link Replacements}. */
public final class Texts {
    /** What a string of its own costs each line. */
    private static final int BYTES_PER_LINE = 48;

    private Texts() {}

    public static String replaceAll(String text, String expression, String replacement) {
        return replaceAll(Pattern.compile(expression).matcher(text), replacement);
    }

    public static String replaceAll(Matcher matcher, String replacement) {
        return replaceAll(matcher, _ -> replacement);
    }

    public static String replaceAll(Matcher matcher, Function<MatchResult, String> replacements) {
        return matcher.replaceAll(forecast(replacements));
    }

    public static String replaceFirst(String text, String expression, String replacement) {
        return replaceFirst(Pattern.compile(expression).matcher(text), replacement);
    }

    public static String replaceFirst(Matcher matcher, String replacement) {
        return replaceFirst(matcher, _ -> replacement);
    }

    public static String replaceFirst(Matcher matcher, Function<MatchResult, String> replacements) {
        return matcher.replaceFirst(forecast(replacements));
    }

    public static String indent(String text, int spaces) {
        Meter.current().reserve((double) text.lines().count() * (Math.max(0, spaces) + (double) BYTES_PER_LINE), 2);
        return text.indent(spaces);
    }

    public static String join(CharSequence delimiter, CharSequence[] parts) {
        return join(delimiter, Arrays.asList(parts));
    }

    public static String join(CharSequence delimiter, Iterable<? extends CharSequence> parts) {
        StringJoiner joiner = new StringJoiner(delimiter);
        parts.forEach(part -> addPart(joiner, part));
        return joiner.toString();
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

    /** A joiner allocates nothing for its text until the end. */
    static void addPart(StringJoiner joiner, CharSequence part) {
        Meter.current().reserve(joiner.add(part).length(), Character.BYTES);
    }

    private static Function<MatchResult, String> forecast(Function<MatchResult, String> replacements) {
        return match -> {
            String replacement = replacements.apply(match);
            Forecast.expand(match, replacement);
            return replacement;
        };
    }
}
