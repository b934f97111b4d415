package dev.vatline.runtime.program;

import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Metered forms of the JDK's text methods whose cost can explode. {@link Metering} calls one of these in place of the
 * method with the same name, whose receiver is the first parameter here.
 */
public final class Texts {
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
            return text.subSequence(start, end);
        }

        @Override
        public String toString() {
            return text.toString();
        }
    }

    private static final Set<String> SIGNATURES = Arrays.stream(Texts.class.getDeclaredMethods())
            .filter(method -> Modifier.isPublic(method.getModifiers()))
            .map(method -> method.getName()
                    + MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                            .descriptorString())
            .collect(Collectors.toUnmodifiableSet());

    private Texts() {}

    /** The type of the method that replaces this one, or null. */
    static @Nullable MethodTypeDesc replacing(MemberRefEntry member) {
        String owner = member.owner().asInternalName();
        String type = member.type().stringValue();
        if (!type.startsWith("(") || !(owner.equals("java/lang/String") || owner.startsWith("java/util/regex/"))) {
            return null;
        }
        String name = member.name().stringValue();
        boolean isStatic = name.equals("join") || (owner.endsWith("Pattern") && name.equals("matches"));
        String replacement = isStatic ? type : "(L" + owner + ";" + type.substring(1);
        return SIGNATURES.contains(name + replacement) ? MethodTypeDesc.ofDescriptor(replacement) : null;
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
        return matcher(Pattern.compile(expression), text).matches();
    }

    public static boolean matches(String text, String expression) {
        return matcher(Pattern.compile(expression), text).matches();
    }

    public static String[] split(Pattern pattern, CharSequence text, int limit) {
        return pattern.split(new Watched(text), limit);
    }

    public static String[] split(Pattern pattern, CharSequence text) {
        return split(pattern, text, 0);
    }

    public static String[] split(String text, String expression, int limit) {
        return split(Pattern.compile(expression), text, limit);
    }

    public static String[] split(String text, String expression) {
        return split(text, expression, 0);
    }

    public static String replaceAll(String text, String expression, String replacement) {
        return matcher(Pattern.compile(expression), text).replaceAll(replacement);
    }

    public static String replaceFirst(String text, String expression, String replacement) {
        return matcher(Pattern.compile(expression), text).replaceFirst(replacement);
    }

    public static String join(CharSequence delimiter, Iterable<? extends CharSequence> parts) {
        StringJoiner joined = new StringJoiner(delimiter);
        double length = 0;
        for (CharSequence part : parts) {
            String text = String.valueOf(part);
            length += text.length() + delimiter.length();
            Meter.current().reserve(length, Character.BYTES);
            joined.add(text);
        }
        return joined.toString();
    }

    public static String replace(String text, CharSequence target, CharSequence replacement) {
        String sought = target.toString();
        String substitute = replacement.toString();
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
