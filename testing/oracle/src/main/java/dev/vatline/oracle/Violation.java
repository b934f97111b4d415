package dev.vatline.oracle;

import java.text.MessageFormat;
import java.util.Arrays;
import java.util.List;

/**
 * A broken promise.
 *
 * @param subjects the names of the messages, references and waits that it concerns
 */
public record Violation(Rule rule, String detail, List<String> subjects) {
    /** What the oracle demands. */
    public enum Rule {
        /** Send order, forks, and resolution as a fork. */
        ORDER,
        RESOLUTION_FIRST,
        RETIREMENT,
        EXACTLY_ONCE,
        RIGHT_RESULT,
        /** A continuation or a timer runs once, and only when it is due. */
        WAKING,
        /** A vat's time is the true time. Timers, keys and sessions all go by it. */
        TIME,
        MONEY,
        /** Nothing is seen before its cause. */
        CAUSALITY,
        PUNCTUALITY,
        /** What a program or its host noticed. */
        COMPLAINT
    }

    static Violation of(Rule rule, String pattern, Object... subjects) {
        List<String> names = Arrays.stream(subjects).map(String::valueOf).toList();
        return new Violation(rule, MessageFormat.format(pattern, names.toArray()), names);
    }

    @Override
    public String toString() {
        return rule + ": " + detail;
    }
}
