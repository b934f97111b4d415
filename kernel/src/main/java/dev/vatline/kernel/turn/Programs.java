package dev.vatline.kernel.turn;

import dev.vatline.wire.Value;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The code above the kernel. */
public interface Programs {
    /** Runs one turn. It never throws: an error in the program is a {@linkplain Turn#failed failed} or {@linkplain Turn#parked parked} turn. */
    Turn run(Delivery delivery);

    /**
     * Whether a vat's next turn could start at once. If not, its code is being loaded on another thread, and the kernel
     * asks again later.
     *
     * @param vat has no object and no message
     */
    default boolean isReady(Delivery vat) {
        return true;
    }

    /**
     * The message that asks a host to move a vat for the sake of balance, or null if these programs have none.
     *
     * @param vat has no object and no message
     */
    default @Nullable Value requestToMove(Delivery vat, int kernel) {
        return null;
    }

    /**
     * Which version of its program runs a vat's turns here, or empty if there is only one.
     *
     * @param vat has no object and no message
     */
    default String versionOf(Delivery vat) {
        return "";
    }

    /** Whether this kernel has yet to switch to a vat's {@linkplain Delivery#earlierVersion earlier version}. */
    default boolean isBehind(Delivery vat) {
        return false;
    }

    /** The message that has a host add to the audit log, or null if these programs have none. */
    default @Nullable Value requestToAudit(Delivery host, List<String> entry) {
        return null;
    }

    /** 64 bits that no caller can guess, to start ids and to seal a vat's timers. With zero those are not sealed. */
    default long newSecret() {
        return 0;
    }

    /** Whether a kernel is known to take no new vats. */
    default boolean isRetiring(int kernel) {
        return false;
    }

    /** Whether the cluster is known to have, or to have had, a kernel of this number. */
    default boolean isKernel(int kernel) {
        return true;
    }

    /** Whether the hosts open lasting sessions, so that each is in one kernel. If not, a client's first attach does. */
    default boolean hasDirectory() {
        return false;
    }

    /** These programs, with their turns run by {@code turns}. */
    default Programs runningWith(Function<Delivery, Turn> turns) {
        return new Programs() {
            @Override
            public Turn run(Delivery delivery) {
                return turns.apply(delivery);
            }

            @Override
            public long newSecret() {
                return Programs.this.newSecret();
            }

            @Override
            public boolean isRetiring(int kernel) {
                return Programs.this.isRetiring(kernel);
            }

            @Override
            public boolean hasDirectory() {
                return Programs.this.hasDirectory();
            }

            @Override
            public boolean isKernel(int kernel) {
                return Programs.this.isKernel(kernel);
            }

            @Override
            public boolean isReady(Delivery vat) {
                return Programs.this.isReady(vat);
            }

            @Override
            public String versionOf(Delivery vat) {
                return Programs.this.versionOf(vat);
            }

            @Override
            public boolean isBehind(Delivery vat) {
                return Programs.this.isBehind(vat);
            }

            @Override
            public @Nullable Value requestToMove(Delivery vat, int kernel) {
                return Programs.this.requestToMove(vat, kernel);
            }

            @Override
            public @Nullable Value requestToAudit(Delivery host, List<String> entry) {
                return Programs.this.requestToAudit(host, entry);
            }
        };
    }
}
