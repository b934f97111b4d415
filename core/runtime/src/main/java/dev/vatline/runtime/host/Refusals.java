package dev.vatline.runtime.host;

import dev.vatline.api.Refusal;
import dev.vatline.runtime.Grant;
import java.util.List;

/** The directory's errors. A failure's type is the name of one of these classes. */
final class Refusals {
    private static final int LONGEST_NAME_CHARS = 200;

    private static final int MOST_PATTERNS = 100;

    private Refusals() {}

    static boolean isName(String name) {
        return name != null
                && !name.isEmpty()
                && name.length() <= LONGEST_NAME_CHARS
                && name.chars().noneMatch(character -> character == '*' || Character.isISOControl(character));
    }

    static void checkName(String what, String name) {
        if (!isName(name)) {
            throw new BadName("a " + what + "'s name has from 1 to " + LONGEST_NAME_CHARS
                    + " characters, and no * or control character");
        }
    }

    /** Each must be a vat's name, or a prefix that ends in a star. */
    static void checkPatterns(List<String> patterns) {
        if (patterns.isEmpty() || patterns.size() > MOST_PATTERNS) {
            throw new BadName("give from 1 to " + MOST_PATTERNS + " names or prefixes");
        }
        for (String pattern : patterns) {
            if (pattern == null || !pattern.matches(Grant.NAME_OR_PREFIX)) {
                throw new BadName("give a vat's name, or a prefix that ends in *");
            }
        }
    }

    static final class BadName extends Refusal {
        BadName(String message) {
            super(message);
        }
    }

    static final class NotAllowed extends Refusal {
        NotAllowed(String message) {
            super(message);
        }
    }

    static final class ServicePaused extends Refusal {
        ServicePaused(String name) {
            super(name + " is paused, so it cannot be described or changed: `vatline pause` lists what to resume");
        }
    }

    static final class NoLongerAllowed extends Refusal {
        NoLongerAllowed(String vat) {
            super("this token may not look up " + vat
                    + ", but its holder has used the key, so an earlier attempt may have run");
        }
    }

    static final class NoSuchVat extends Refusal {
        NoSuchVat(String name) {
            this(name, "");
        }

        private NoSuchVat(String name, String doubt) {
            super("no vat is named " + name + doubt);
        }

        static NoSuchVat unlessUnheard(String name) {
            return new NoSuchVat(name, ", unless a kernel that does not answer has begun to create it");
        }
    }

    static final class NoSuchService extends Refusal {
        NoSuchService(String name) {
            super("no service is named " + name);
        }
    }

    static final class VatExists extends Refusal {
        VatExists(String name) {
            super("a vat named " + name + " already exists");
        }
    }

    static final class VatIsPlaced extends Refusal {
        VatIsPlaced(String message) {
            super(message);
        }
    }

    static final class MoveFailed extends Refusal {
        MoveFailed(String why) {
            super("the vat was not moved, because " + why);
        }
    }

    static final class NoSuchKey extends Refusal {
        NoSuchKey() {
            super("this token's holder has no such key: its request has not been saved, or it has expired");
        }
    }

    static final class KeyLost extends Refusal {
        KeyLost(String message) {
            super(message);
        }
    }

    static final class RoundLost extends Refusal {
        RoundLost(String name) {
            super("the round " + name + " was lost with an abandoned kernel, and may have called any of its vats."
                    + " Find out which, since a round with a new name calls them all");
        }
    }

    static final class ListOvertaken extends Refusal {
        ListOvertaken() {
            super("the list needed a second reading, which could show later changes: ask again");
        }
    }

    static final class EndOvertaken extends Refusal {
        EndOvertaken(String name) {
            super("the vat " + name + " was not ended, since it may have been created after this end was sent");
        }
    }

    static final class NoSuchPlace extends Refusal {
        NoSuchPlace(String message) {
            super(message);
        }
    }

    static final class NoSuchProgram extends Refusal {
        NoSuchProgram(String name) {
            super("no program named " + name + " has been deployed");
        }
    }

    static final class ProgramExists extends Refusal {
        ProgramExists(String name) {
            super("a different jar is already deployed as " + name + ": upgrade it, or choose another name");
        }
    }

    /** Its message's first line says what may park, and the next what to do. */
    static final class RollbackWouldPark extends Refusal {
        RollbackWouldPark(String message) {
            super(message);
        }
    }

    static final class UpgradeRefused extends Refusal {
        UpgradeRefused(String message) {
            super(message);
        }
    }
}
