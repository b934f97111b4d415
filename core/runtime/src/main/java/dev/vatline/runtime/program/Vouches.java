package dev.vatline.runtime.program;

import java.util.List;
import java.util.Locale;

/**
 * What a deployer says is true of a jar, where no check can prove it.
 *
 * @param words such as {@code parameters:app.Ledger.settle}. Each refusal gives the one that would answer it.
 */
public record Vouches(List<String> words) {
    public static final Vouches NONE = new Vouches(List.of());

    /** What can be said. */
    public enum Claim {
        /** Each parameter of a method means what the one in its place did. */
        PARAMETERS,
        /** A class's existing objects do not need what its constructor newly starts. It holds for one fingerprint of that code. */
        CONSTRUCTOR,
        /** Existing objects may start with zero, null or nothing in a new field or table. */
        EMPTY,
        /** A record's constructor or migration accepts every saved record, always makes the same of it, and changes no name's meaning. */
        RECORD,
        /** No saved failure of an exception needs to be known for what it is. */
        EXCEPTION,
        /** A jar can read all that a program's lost versions saved. */
        HISTORY,
        /** No answer depends on what a static field holds, or on what a library's method sets. */
        CACHE,
        /** Nobody needs the values of a program's removed components. This and the next two answer a raise of the cluster's version. */
        REMOVED,
        /** Each name in a program's records means the same in all their forms. */
        NAMES,
        /** The steps of a vat's old waits for cuts may run now. */
        CUT;

        /** The option that says it. */
        public String option(String subject) {
            return "--vouch " + word(subject);
        }

        /** A shell would take a nested class's name for a variable. */
        public String word(String subject) {
            return name().toLowerCase(Locale.ROOT) + ":" + subject.replace('$', '.');
        }
    }

    /** A schema's path without what a shell would expand. */
    static String subjectOf(String path) {
        return path.replaceAll("#\\d+|[(){}\\[\\]]", "").replaceAll("::|[ =]", ".");
    }

    /** As {@link #has}, but a word can also name the subject's class or package. */
    boolean covers(Claim claim, String subject) {
        return words.stream().anyMatch(word -> (claim.word(subject) + ".").startsWith(word + "."));
    }

    public boolean has(Claim claim, String subject) {
        return words.contains(claim.word(subject));
    }
}
